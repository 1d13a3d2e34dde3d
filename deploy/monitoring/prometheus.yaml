# Scrapes three nodes that use TLS. The files are those in certs/operator. A node's certificate names
# no machine, so Prometheus is told which name to expect. Give each cluster a job whose name begins
# with `tessel`.

global:
  scrape_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tessel
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/tessel/ca.pem
      cert_file: /etc/prometheus/tessel/cert.pem
      key_file: /etc/prometheus/tessel/key.pem
      server_name: node.tessel.internal
    static_configs:
      - targets: ["a:7480", "b:7480", "c:7480"]
