{{- $agent := list . "agent" }}
{{- $name := printf "%s-agent" .Release.Name }}
{{- $namespace := include "headstart.workerNamespace" . }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}, namespace: {{ $namespace }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $name }}, namespace: {{ $namespace }}}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [create, delete, list]}
  {{- if .Values.workers.warmCpu }}
  - {apiGroups: [""], resources: [pods/resize], verbs: [patch]}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $name }}, namespace: {{ $namespace }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ $namespace }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}, namespace: {{ $namespace }}}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ include "headstart.labels" $agent }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}, namespace: {{ $namespace }}}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.agents.count }}
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  # An agent has no readiness probe. In this time it has connected, or exited with the reason.
  minReadySeconds: 20
  selector: {matchLabels: {{ include "headstart.labels" $agent }}}
  volumeClaimTemplates:
    - {{- include "headstart.volumeClaim" .Values.agents.storage | nindent 6 }}
  template:
    metadata:
      labels: {{ include "headstart.labels" $agent }}
      annotations: {checksum/workers: {{ list (include "headstart.workerPod" .) .Values.config.worker .Values.config.agent .Values.config.provisioner | toJson | sha256sum | quote }}}
    spec:
      serviceAccountName: {{ $name }}
      # After agent.stop_timeout, the agent still has to delete its remaining workers' pods.
      terminationGracePeriodSeconds: {{ add (int .Values.agents.stopTimeoutSeconds) 30 }}
      {{- include "headstart.podFields" $agent | nindent 6 }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: {matchLabels: {{ include "headstart.labels" $agent }}}
      containers:
        - {{- include "headstart.containerFields" $agent | nindent 10 }}
            - --data-dir=/var/lib/headstart/agent
            - --set=agent.id=$(POD_NAME)
            - --set=agent.stop_timeout={{ int .Values.agents.stopTimeoutSeconds }}s
            {{- /* Independent of max_workers, since a change here restarts the agents and replaces their workers. */}}
            - --set=agent.slots={{ int ((.Values.config.agent | default dict).slots | default 4096) }}
            - --set=provisioner.kubernetes.pod_template=/etc/headstart/config/worker-pod.json
            - --set=provisioner.kubernetes.service_account_directory=/var/run/secrets/kubernetes.io/serviceaccount
            {{- with .Values.workers.warmCpu }}
            - --set=provisioner.kubernetes.warm_cpu={{ . }}
            {{- end }}
