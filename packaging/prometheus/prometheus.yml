# An example configuration of Prometheus; see docs/operations/monitoring.md.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: evacstore
    scrape_interval: 30s
    scheme: https
    # From `evac certificates issue monitor prometheus --directory pki`.
    tls_config:
      ca_file: /etc/prometheus/evacstore/ca-cert.pem
      cert_file: /etc/prometheus/evacstore/client-cert.pem
      key_file: /etc/prometheus/evacstore/client-key.pem
    # The http_listen address of each controller.
    static_configs:
      - targets: ["10.0.0.1:7080", "10.0.0.2:7080", "10.0.0.3:7080"]
