# Scrapes a node on the same machine. For one with TLS, add 'scheme: https' and use the name in its certificate.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]
scrape_configs:
  - job_name: commons
    static_configs:
      - targets: ["127.0.0.1:8700"]
