apiVersion: 1
providers:
  - name: Liana
    type: file
    options: {path: /etc/grafana/dashboards}
