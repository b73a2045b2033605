# docs/operate/kubernetes.md has the procedures.

# Required: the image that you have built from deploy/Dockerfile, with its tag or digest.
image: ""
imagePullSecrets: []
# Required: the Secret with the files of the directory `node` from `freshpath security init`.
identitySecret: ""
# Selects PostgreSQL: the Secret whose key `url` has the database's URL. Its other keys, such as certificates, are files
# in /etc/freshpath/postgres.
postgresSecret: ""
# The text of the configuration file, from --set-file. A running cluster takes a change only from `config apply`.
config: ""

region: r1
shards: 1
# The view builders divide the slots into this many ranges, at most `shards`. Each range needs two builders.
viewShards: 1
clusterDomain: cluster.local
# Null selects the default class.
storageClassName: null

# A new pod has a new address, and its peers and clients resolve the old one until their DNS records expire. It must not
# count as available before then, so this must exceed the time for which the cluster's DNS caches a record, usually 30 s.
readinessDelaySeconds: 35
# A terminating cache serves for this long, while its Service and Redis cluster clients stop routing to it.
shutdownDelaySeconds: 10

# Each role takes `memory`, which is both request and limit, a `cpu` request, the `storage` of each pod, and optionally
# `nodeSelector`, `tolerations`, `priorityClassName` and `podAnnotations`.
source:
  count: 3
  cpu: "2"
  memory: 4Gi
  storage: 50Gi
# With gateways, each replica holds one shard. Without, the first two hold all rows.
gateway:
  count: 0
  cpu: "2"
  memory: 1Gi
  storage: 1Gi
replica:
  countPerShard: 2
  cpu: "1"
  memory: 2Gi
  storage: 50Gi
view:
  count: 2
  cpu: "1"
  memory: 4Gi
  storage: 20Gi
# With three, a Redis cluster client still has a cache if one fails while another is drained.
cache:
  countPerShard: 3
  cpu: "1"
  memory: 3Gi
  storage: 1Gi
