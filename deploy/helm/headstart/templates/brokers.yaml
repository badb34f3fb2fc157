{{- $broker := list . "broker" }}
{{- $name := printf "%s-broker" .Release.Name }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
  labels: {{ include "headstart.labels" $broker }}
spec:
  clusterIP: None
  # A broker becomes ready only after its peers and a worker have reached it.
  publishNotReadyAddresses: true
  selector: {{ include "headstart.labels" $broker }}
  ports: [{name: https, port: {{ .Values.brokers.port }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ include "headstart.labels" $broker }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}, namespace: {{ .Release.Namespace }}}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.brokers.count }}
  # No broker becomes ready alone.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  # Clients return to a ready broker, and its standby controller measures the load, before the next one stops.
  minReadySeconds: 10
  selector: {matchLabels: {{ include "headstart.labels" $broker }}}
  volumeClaimTemplates:
    - {{- include "headstart.volumeClaim" .Values.brokers.storage | nindent 6 }}
  template:
    metadata:
      labels: {{ include "headstart.labels" $broker }}
      annotations: {checksum/config: {{ include "headstart.config" . | sha256sum | quote }}}
    spec:
      terminationGracePeriodSeconds: 30
      {{- include "headstart.podFields" $broker | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ include "headstart.labels" $broker }}}
      containers:
        - {{- include "headstart.containerFields" $broker | nindent 10 }}
            - --id=$(POD_INDEX)
            - --data-dir=/var/lib/headstart/broker
            - --set=node.bind_host={{ .Values.brokers.bindHost }}
            - --set=node.machine_id=$(NODE_NAME)
          ports: [{name: https, containerPort: {{ .Values.brokers.port }}}]
          # A Service or an ingress stops sending connections only some seconds after the pod's deletion.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 1
            failureThreshold: 300
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 3
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
