# Prometheus configuration for one cluster. Paths are relative to this file. docs/operator-guide.md, "Monitor", has the
# commands that copy the files and write targets.yml.
global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files:
  - alerts.yml

# Without an Alertmanager, alerts appear only on Prometheus's /alerts page. Uncomment this, and set its address.
# alerting:
#   alertmanagers:
#     - static_configs:
#         - targets: ["alertmanager.example.net:9093"]

scrape_configs:
  - job_name: coded-kmeans
    scheme: https
    tls_config:
      ca_file: ca.crt
      cert_file: monitor.crt
      key_file: monitor.key
    file_sd_configs:
      - files: [targets.yml]
