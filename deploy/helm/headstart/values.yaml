# The image that deploy/Dockerfile builds. Required.
image: ""
imagePullSecrets: []
clusterDomain: cluster.local
# Spreads brokers and agents over the nodes' zones, and sets node.zone. "required" keeps a pod pending
# rather than place it unevenly, and "ignored" turns zones off. See "Zones" in docs/kubernetes.md.
zones: preferred

# Any settings of docs/configuration.md. The chart sets cluster.brokers.
config:
  cluster:
    # 5 outlasts the loss of any two brokers, and needs a brokers.count of at least 5.
    replicas: 3
  autoscaler:
    max_workers: 1000
  warm_pool:
    # A warm pod keeps its CPU request, so it costs as much as a hot one. See workers.warmCpu.
    tiers: [{name: idle, kind: frozen, resume: 1s, price: 100%}]

brokers:
  count: 3
  port: 7400
  bindHost: 0.0.0.0
  # Holds the files of the "broker" directory that "headstart credentials" writes.
  secret: headstart-broker
  javaOptions: ""
  resources:
    requests: {cpu: 4, memory: 5Gi}
    limits: {memory: 5Gi}
  # Set the size that "headstart plan" prints before the installation. The default fits a mean of 30,000/s.
  storage: {size: 200Gi, className: ""}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

agents:
  # An agent's workers end with it, so each of three owns a third of the fleet.
  count: 3
  # Holds the files of the "agent" directory, in workers.namespace.
  secret: headstart-agent
  # How long a stopping agent waits until other agents have replaced its workers.
  stopTimeoutSeconds: 300
  resources:
    requests: {cpu: 250m, memory: 512Mi}
    limits: {memory: 512Mi}
  storage: {size: 1Gi, className: ""}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

workers:
  # The namespace of agents and workers; by default the release's, with "-workers" appended.
  # Whoever can create pods can read a namespace's secrets, so it must not be the brokers'.
  namespace: ""
  javaOptions: -XX:+UseSerialGC -XX:ActiveProcessorCount=1 -Xms32m -Xmn16m -Xmx192m
  # Set no CPU limit: a resumed worker scores before its request is restored.
  resources:
    requests: {cpu: 1, memory: 512Mi}
    limits: {memory: 512Mi}
  # The CPU request of a warm pod, such as 50m. Read "Warm pods" in docs/kubernetes.md first.
  warmCpu: ""
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
