# Three regions on one machine, with TLS, passwords, Prometheus and Grafana. docs/operate/install.md explains how to use it.
name: liana

x-liana: &liana
  image: ${LIANA_IMAGE:-localhost/liana:0.1.0}
  read_only: true
  security_opt: [no-new-privileges]

x-node: &node
  <<: *liana
  cap_drop: [ALL]
  restart: unless-stopped
  stop_grace_period: 30s
  depends_on:
    init: {condition: service_completed_successfully}
  entrypoint: [liana, serve, --cluster, /etc/liana/cluster.toml, --keys, /etc/liana/cluster.keys, --data, /data,
    --bind, "::", --memory, "${LIANA_MEMORY:-256MiB}", --threads, "${LIANA_THREADS:-1}"]

x-operator: &operator
  <<: *liana
  cap_drop: [ALL]
  working_dir: /operator
  volumes: [./scripts:/scripts:ro, operator:/operator]

services:
  # It runs as root in order to hand each volume to the user that reads it.
  init:
    <<: *liana
    user: "0:0"
    network_mode: none
    working_dir: /operator
    entrypoint: [bash, /scripts/init.sh]
    volumes:
      - ./scripts:/scripts:ro
      - operator:/operator
      - records:/record
      - leader-config:/config/leader
      - follower-config:/config/follower
      - prometheus-config:/config/prometheus
      - grafana-config:/config/grafana

  bootstrap:
    <<: *operator
    entrypoint: [bash, /scripts/bootstrap.sh]
    depends_on:
      init: {condition: service_completed_successfully}

  # `docker compose run --rm cli liana status` runs a command as the admin, inside the cluster's network.
  cli:
    <<: *operator
    profiles: [cli]
    entrypoint: [bash, /scripts/cli.sh]

  virginia-leader-1:
    <<: *node
    command: [--node, virginia-leader-1]
    environment: {LIANA_RECORD: /record}
    volumes: [leader-config:/etc/liana:ro, records:/record, virginia-leader-1:/data]
  oregon-leader-1:
    <<: *node
    command: [--node, oregon-leader-1]
    environment: {LIANA_RECORD: /record}
    volumes: [leader-config:/etc/liana:ro, records:/record, oregon-leader-1:/data]
  frankfurt-leader-1:
    <<: *node
    command: [--node, frankfurt-leader-1]
    environment: {LIANA_RECORD: /record}
    volumes: [leader-config:/etc/liana:ro, records:/record, frankfurt-leader-1:/data]

  # A follower tells clients its own ports, so each is published under the same number.
  virginia-follower-1:
    <<: *node
    command: [--node, virginia-follower-1]
    volumes: [follower-config:/etc/liana:ro, virginia-follower-1:/data]
    ports: ["127.0.0.1:7379:7379", "127.0.0.1:7380:7380", "127.0.0.1:7383:7383"]
  oregon-follower-1:
    <<: *node
    command: [--node, oregon-follower-1]
    volumes: [follower-config:/etc/liana:ro, oregon-follower-1:/data]
    ports: ["127.0.0.1:7479:7479", "127.0.0.1:7480:7480", "127.0.0.1:7483:7483"]
  frankfurt-follower-1:
    <<: *node
    command: [--node, frankfurt-follower-1]
    volumes: [follower-config:/etc/liana:ro, frankfurt-follower-1:/data]
    ports: ["127.0.0.1:7579:7579", "127.0.0.1:7580:7580", "127.0.0.1:7583:7583"]

  # Prometheus asks for no password, so its port is not published. Grafana shows its data and its alerts.
  prometheus:
    image: ${PROMETHEUS_IMAGE:-prom/prometheus:v3.5.0}
    restart: unless-stopped
    depends_on:
      init: {condition: service_completed_successfully}
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ../alerts.yml:/etc/prometheus/alerts.yml:ro
      - prometheus-config:/etc/liana:ro
      - prometheus:/prometheus

  grafana:
    image: ${GRAFANA_IMAGE:-grafana/grafana:12.1.0}
    restart: unless-stopped
    depends_on:
      init: {condition: service_completed_successfully}
    environment:
      GF_SECURITY_ADMIN_PASSWORD__FILE: /etc/liana/password
      GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH: /etc/grafana/dashboards/liana.json
      GF_ANALYTICS_REPORTING_ENABLED: "false"
    volumes:
      - ./grafana/datasources.yaml:/etc/grafana/provisioning/datasources/liana.yaml:ro
      - ./grafana/dashboards.yaml:/etc/grafana/provisioning/dashboards/liana.yaml:ro
      - ../grafana/liana.json:/etc/grafana/dashboards/liana.json:ro
      - grafana-config:/etc/liana:ro
      - grafana:/var/lib/grafana
    ports: ["127.0.0.1:3000:3000"]

volumes:
  # The cluster file, the certificate authority's key and the passwords. No node mounts this volume.
  operator:
  # What each service needs of those, which `init` copies again whenever it runs.
  leader-config:
  follower-config:
  prometheus-config:
  grafana-config:
  # The leaders' records of the cluster config.
  records:
  # The services' data.
  virginia-leader-1:
  oregon-leader-1:
  frankfurt-leader-1:
  virginia-follower-1:
  oregon-follower-1:
  frankfurt-follower-1:
  prometheus:
  grafana:
