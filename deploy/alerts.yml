# Prometheus alerting rules; prometheus.yml loads them. Every coordinator reports the jobs, the workers and the clients,
# so the rules aggregate over the coordinators.
groups:
  - name: coded-kmeans
    rules:
      - alert: NoMetrics
        expr: absent(coded_kmeans_healthy)
        for: 5m
        annotations:
          summary: "No process reports metrics. Start the cluster, or correct the scrape job's targets and certificate."
      # A scrape job with another name is recognized by the metrics that any of its targets exported in the last day.
      - alert: ProcessUnhealthy
        expr: >-
          up{job="coded-kmeans"} == 0
          or (up == 0 and on (job) last_over_time(coded_kmeans_healthy[1d]))
          or coded_kmeans_healthy == 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is down or unhealthy. Its /health names the cause."
      - alert: NoQuorumMargin
        expr: max by (group) (coded_kmeans_quorum_margin) <= 0
        for: 1m
        annotations:
          summary: "Group {{ $labels.group }} has a quorum margin of {{ $value }}. `cluster status` names its stopped and unlinked workers."
      - alert: SiteSlow
        expr: max by (site) (avg_over_time(coded_kmeans_site_slow[5m])) > 0.5
        for: 5m
        annotations:
          summary: "The links of site {{ $labels.site }} are far slower than the other sites'. Check its uplink and hosts."
      - alert: SiteLinksFailing
        expr: max by (site, peer_site) (coded_kmeans_site_failing_links) > 0
        for: 2m
        annotations:
          summary: >-
            {{ $value }} links between running workers of sites {{ $labels.site }} and {{ $labels.peer_site }} fail. Run
            `cluster check` on their hosts.
      - alert: JobPaused
        expr: max by (job_id) (coded_kmeans_job_paused) == 1
        for: 2m
        annotations:
          summary: "Job {{ $labels.job_id }} is paused. `job status` names the cause."
      # A coordinator that is cut off from the metadata store sees no progress, so the earliest estimate counts.
      - alert: JobWillMissWindow
        expr: >-
          min by (job_id) (coded_kmeans_job_estimated_finish_timestamp_seconds)
          - max by (job_id) (coded_kmeans_job_window_end_timestamp_seconds) > 0
        for: 5m
        annotations:
          summary: >-
            At its current rate, job {{ $labels.job_id }} ends {{ $value | humanizeDuration }} after its window_hours.
            `cluster status` shows slow sites and absent workers.
      # Ends with a retry, a seal or a deletion, and otherwise after a day.
      - alert: JobFailed
        expr: time() - max by (job_id) (coded_kmeans_job_failure_timestamp_seconds) < 24 * 3600
        annotations:
          summary: "Job {{ $labels.job_id }} has failed. `job status` names the cause."
      # Set the lead time to what a holder needs for an upload.
      - alert: HolderMissingNearCutoff
        expr: >-
          max by (job_id, holder) (coded_kmeans_job_missing_holder)
          and on (job_id) coded_kmeans_job_cutoff_timestamp_seconds - time() < 3600
        annotations:
          summary: >-
            Required holder {{ $labels.holder }} has no upload in job {{ $labels.job_id }}, whose cutoff is in less than
            an hour. Contact it, or run `job extend` or `job seal --without`.
      - alert: TooFewHoldersNearCutoff
        expr: >-
          max by (job_id) (coded_kmeans_job_holders_below_minimum) > 0
          and on (job_id) coded_kmeans_job_cutoff_timestamp_seconds - time() < 3600
        annotations:
          summary: >-
            Job {{ $labels.job_id }} is {{ $value }} holders below its minimum_holder_count, and its cutoff is in less than
            an hour. Contact the holders without an upload, or run `job extend`.
      # For a job every 24 hours: fires an hour after the timer should have created one.
      - alert: NoRecentJob
        expr: time() - max(coded_kmeans_last_job_creation_timestamp_seconds) > 25 * 3600
        for: 5m
        annotations:
          summary: "No job has been created for 25 hours. Check the timer, and whether the previous job is still open."
      - alert: JobExceedsWindow
        expr: max by (job_id) (coded_kmeans_job_window_end_timestamp_seconds) < time()
        annotations:
          summary: "Job {{ $labels.job_id }} is still running after its window_hours."
      - alert: CertificateExpiresSoon
        expr: coded_kmeans_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Renew it."
      # A coordinator knows the certificate that a client last presented to it since its start. The range covers a
      # restart between two nights, and the maximum covers a renewal that only one coordinator has seen.
      - alert: ClientCertificateExpiresSoon
        expr: >-
          max by (client) (max_over_time(coded_kmeans_client_certificate_expiry_timestamp_seconds[2d])) - time()
          < 30 * 86400
        annotations:
          summary: "The certificate of {{ $labels.client }} expires within 30 days. Renew it."
      - alert: CaCertificateExpiresSoon
        expr: min(coded_kmeans_ca_certificate_expiry_timestamp_seconds) - time() < 90 * 86400
        annotations:
          summary: "The cluster's CA expires within 90 days, and every certificate with it. Create a new cluster."
      - alert: EtcdMemberDown
        expr: max by (member) (coded_kmeans_etcd_member_up) == 0
        for: 5m
        annotations:
          summary: "The etcd member {{ $labels.member }} answers no coordinator. Run `cluster up` on its host."
      - alert: WorkerExcluded
        expr: max by (worker) (coded_kmeans_excluded_worker) == 1
        annotations:
          summary: "Worker {{ $labels.worker }} is excluded for wrong shares. Replace it, or repair and readmit it."
      - alert: WorkerSuspect
        expr: max by (worker) (coded_kmeans_suspect_worker) == 1
        annotations:
          summary: "The shares of worker {{ $labels.worker }} failed the checks. If this recurs, check its hardware."
      - alert: InconsistentAnswers
        expr: increase(coded_kmeans_inconsistent_attempts_total[1h]) > 0
        annotations:
          summary: "An attempt of group {{ $labels.group }} failed a check in the last hour, and was abandoned."
      # The metric exists only for clocks that differ from the cluster's time by more than 10 s.
      - alert: ClockSkew
        expr: max by (clock) (abs(coded_kmeans_clock_skew_seconds)) > 0
        for: 5m
        annotations:
          summary: "The clock of {{ $labels.clock }} is wrong by {{ $value }} s. Correct it with NTP."
