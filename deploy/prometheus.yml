# Prometheus configuration for one cluster. alerts.yml expects the job name "jorvik".
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: jorvik
    scheme: https
    tls_config:
      ca_file: /etc/jorvik/certs/ca.crt
    # Each name must be a --host of that machine's certificate.
    static_configs:
      - targets: [db1:7403, db2:7403, db3:7403]
        labels: {role: server}
      - targets: [db1:7401, db2:7401, db3:7401]
        labels: {role: gateway}
