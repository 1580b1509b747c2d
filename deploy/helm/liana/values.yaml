# The text of the cluster file, which says what nodes there are: --set-file clusterFile=cluster.toml
clusterFile: ""

# The regions whose nodes this release runs. An empty list means all of them.
regions: []

# The Kubernetes nodes on which each region may run, such as {virginia: {topology.kubernetes.io/region: us-east-1}}.
nodeSelectors: {}

image:
  # Where you pushed the image.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

keys:
  # A Secret with the shared files below, and with the first 500 nodes' NODE.node. The next 500 are in SECRET-2, and so on.
  # key-secrets.sh prints them all. Never put ca.key in one.
  secret: liana-keys
  # Every pod mounts these files of the Secret, and its own NODE.node.
  sharedFiles: [ca.pem, ca.crl, users.toml]

# Run without TLS and passwords. Anything that can reach a pod then has full access.
# HTTP clients must then use the host in the cluster file or an IP address. Add other names with --http-host in extraArgs.
insecure: false

# A leader's memory limit must be 6% of its store's size, and it uses half of that. Give any further memory to the followers, whose
# caches get up to three quarters of it. A node starts a thread for each core that it may use.
# A CPU limit would pause it for tens of milliseconds at a time, so `threads` bounds it instead.
leader:
  threads: 2
  resources:
    requests: {cpu: "2", memory: 3Gi}
    limits: {memory: 3Gi}
  storage:
    size: 100Gi
    # The default is the cluster's default class.
    className: ""
  # A second volume, for the leader's record of the cluster config. Never restore it from a snapshot.
  record:
    size: 1Gi
    # The default is the class of `storage`.
    className: ""
  # A leader proves from its pod's memory that its disk is current, so a container that restarts votes at once. To let a new
  # pod on the same machine do so too, name a folder in each machine's tmpfs that user 7379 owns, such as /run/liana.
  proofHostPath: ""
  # Most runtimes' default profile forbids io_uring, which a store larger than memory needs for its best speed.
  # To allow it, install such a profile on the machines: {type: Localhost, localhostProfile: FILE}
  seccompProfile: {type: RuntimeDefault}
  # Keep two leaders off one machine. Turn this off only to try the chart on a single machine.
  oneForEachMachine: true
  # This many dead leaders block no drain, once their replicas have been rebuilt. It needs podMonitor.passwordSecret.
  standIns: 2
  # More flags for `liana serve`.
  extraArgs: []
  tolerations: []

follower:
  threads: 2
  resources:
    requests: {cpu: "2", memory: 5Gi}
    limits: {memory: 5Gi}
  # A follower saves its cache in its pod's memory, so a container that restarts is warm. To let a new pod on the same machine
  # be so too, name a folder in each machine's tmpfs that user 7379 owns, such as /run/liana.
  savedCacheHostPath: ""
  extraArgs: []
  tolerations: []

# If the cluster file gives a region seats, their followers are the StatefulSet REGION-seat, with the settings above.
autoscaling:
  # Turn this off to scale that StatefulSet by other means.
  enabled: true
  # Of a follower's CPU request. Leave room for the load of a follower that fails.
  cpuPercent: 50

# Each node has a Service of its own name. It is headless, unless a type such as LoadBalancer is given here.
service:
  type: ""
  # These are templates, in which .node is the node's entry in the cluster file.
  annotations: {}

# The sidecar that an application's chart includes; see docs/use/proxy.md. Without a clusterFile, this chart then runs no node.
proxy:
  # Some followers of the application's region, as HOST:PORT.
  connect: []
  # The application connects to this port of 127.0.0.1.
  port: 6379
  httpPort: 7390
  # A Secret with ca.pem, with ca.crl if there is one, and with the `password` of a user with the role `read`.
  # /metrics is closed unless it also has a `metrics-password`.
  secret: liana-proxy
  threads: 1
  memory: 256MiB
  resources:
    requests: {cpu: 250m, memory: 128Mi}
    limits: {memory: 1Gi}
  extraArgs: []

# A continuous backup; see docs/operate/backups.md. Turn it on in one release of a cluster only.
backup:
  # Such as s3://bucket/liana. An empty place runs no backup.
  place: ""
  # Some followers, as HOST:PORT. If the first one's region fails, the backup turns to the next.
  connect: []
  # A Secret of environment variables: an admin's LIANA_PASSWORD, a LIANA_METRICS_PASSWORD, and the store's, such as AWS_ACCESS_KEY_ID.
  secret: liana-backup
  # For a store that knows the pod by its service account.
  serviceAccountName: ""
  # How many processes share the shards.
  parts: 1
  fullEvery: 1d
  keep: 7d
  nodeSelector: {}
  resources:
    requests: {cpu: "1", memory: 512Mi}
    limits: {memory: 2Gi}

# A Job that restores a backup; see docs/operate/install.md. It takes `connect`, `secret`, `serviceAccountName` and `nodeSelector`
# from `backup`. Give these values to `helm template`, and never to a release.
restore:
  place: ""
  # Such as --until=TIME.
  extraArgs: []
  # A volume that lasts as long as the pod. It holds the downloaded backup and the sorted rows.
  scratch:
    size: 500Gi
    className: ""
  resources:
    requests: {cpu: "2", memory: 2Gi}
    limits: {memory: 4Gi}

# A PodMonitor for the Prometheus Operator.
podMonitor:
  enabled: false
  # A Secret whose key `password` is the password of a user with the role `read`.
  passwordSecret: liana-metrics
  labels: {}
