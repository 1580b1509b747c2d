global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: liana
    scheme: https
    tls_config: {ca_file: /etc/liana/ca.pem}
    authorization: {credentials_file: /etc/liana/password}
    static_configs:
      - targets: [virginia-leader-1:7382, virginia-follower-1:7380]
        labels: {region: virginia}
      - targets: [oregon-leader-1:7382, oregon-follower-1:7480]
        labels: {region: oregon}
      - targets: [frankfurt-leader-1:7382, frankfurt-follower-1:7580]
        labels: {region: frankfurt}
