# Prometheus alerting rules for the scrape job "coded-kmeans".
groups:
  - name: coded-kmeans
    rules:
      - alert: ProcessUnhealthy
        expr: up{job="coded-kmeans"} == 0 or coded_kmeans_healthy == 0
        for: 5m
      - alert: NoQuorumMargin
        expr: max by (group) (coded_kmeans_quorum_margin) <= 0
        for: 1m
      - alert: JobExceedsWindow
        expr: max by (job_id) (coded_kmeans_job_window_end_timestamp_seconds) < time()
      - alert: CertificateExpiresSoon
        expr: coded_kmeans_certificate_expiry_timestamp_seconds - time() < 30 * 86400
      - alert: WorkerExcluded
        expr: max by (worker) (coded_kmeans_excluded_worker) == 1
      - alert: WorkerSuspect
        expr: max by (worker) (coded_kmeans_suspect_worker) == 1
      - alert: InconsistentAnswers
        expr: increase(coded_kmeans_inconsistent_attempts_total[1h]) > 0
      - alert: ClockSkew
        expr: max by (clock) (abs(coded_kmeans_clock_skew_seconds)) > 0
        for: 5m
