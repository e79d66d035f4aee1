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
