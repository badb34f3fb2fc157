{{- define "headstart.workerNamespace" -}}
{{- $namespace := .Values.workers.namespace | default (printf "%s-workers" .Release.Namespace) -}}
{{- if eq $namespace .Release.Namespace -}}
{{- fail "workers.namespace must differ from the release's namespace, whose secrets the agents must not read" -}}
{{- end -}}
{{- $namespace -}}
{{- end -}}

{{- define "headstart.usesZones" -}}
{{- if not (has .Values.zones (list "preferred" "required" "ignored")) -}}
{{- fail (printf "zones must be preferred, required or ignored, found %v" .Values.zones) -}}
{{- end -}}
{{- if ne .Values.zones "ignored" }}true{{ end -}}
{{- end -}}

{{/* The templates below take (list $ COMPONENT), where COMPONENT is broker, agent or worker. */}}
{{- define "headstart.labels" -}}
{{- dict "app.kubernetes.io/name" "headstart" "app.kubernetes.io/instance" (first .).Release.Name "app.kubernetes.io/component" (last .) | toJson -}}
{{- end -}}

{{- define "headstart.podFields" -}}
{{- $root := first . -}}
{{- $values := get $root.Values (printf "%ss" (last .)) -}}
automountServiceAccountToken: {{ eq (last .) "agent" }}
enableServiceLinks: false
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
priorityClassName: {{ quote $values.priorityClassName }}
{{- if and (ne (last .) "worker") (include "headstart.usesZones" $root) }}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: topology.kubernetes.io/zone
    labelSelector: {matchLabels: {{ include "headstart.labels" . }}}
    # A node without a zone label can satisfy only ScheduleAnyway.
    whenUnsatisfiable: {{ if eq $root.Values.zones "required" }}DoNotSchedule{{ else }}ScheduleAnyway{{ end }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - {name: temporary, emptyDir: {}}
  {{- if eq (last .) "broker" }}
  # With the files in it, a restarted container proves that its disk is current.
  - {name: runtime, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
  {{- end }}
  - {name: config, configMap: {name: {{ $root.Release.Name }}}}
  - name: credentials
    secret:
      secretName: {{ $values.secret | default $root.Values.agents.secret }}
      defaultMode: 0440
{{- end -}}

{{- define "headstart.containerFields" -}}
{{- $root := first . -}}
{{- $values := get $root.Values (printf "%ss" (last .)) -}}
name: {{ last . }}
image: {{ required "image is required: build deploy/Dockerfile and push it" $root.Values.image | quote }}
resources: {{ toJson $values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
  {{- if eq (last .) "broker" }}
  - {name: POD_INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
  {{- end }}
  {{- if include "headstart.usesZones" $root }}
  # Kubernetes copies the node's zone to one of these two labels, the second before 1.35.
  - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
  - {name: ALPHA_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.k8s.io/zone']"}}}
  {{- end }}
  # A restarted broker has a new address, and the JVM would cache the old one for 30 s.
  - name: HEADSTART_JAVA_OPTS
    value: {{ printf "-Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1 %s" ($values.javaOptions | default "") | quote }}
volumeMounts:
  - {name: temporary, mountPath: /tmp}
  {{- if eq (last .) "broker" }}
  - {name: runtime, mountPath: /dev/shm}
  {{- end }}
  - {name: config, mountPath: /etc/headstart/config, readOnly: true}
  - {name: credentials, mountPath: /etc/headstart/credentials, readOnly: true}
  {{- if ne (last .) "worker" }}
  - {name: data, mountPath: /var/lib/headstart}
  {{- end }}
args:
  - {{ last . }}
  - --config=/etc/headstart/config/headstart.yaml
  - --set=security.credentials_directory=/etc/headstart/credentials
  {{- if include "headstart.usesZones" $root }}
  - --set=node.zone=$(ZONE)$(ALPHA_ZONE)
  {{- end }}
{{- end -}}

{{/* Takes a "storage" value. */}}
{{- define "headstart.volumeClaim" -}}
metadata: {name: data}
spec:
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: {{ .size }}}}
  {{- with .className }}
  storageClassName: {{ . }}
  {{- end }}
{{- end -}}

{{- define "headstart.config" -}}
{{- $replicaCount := int ((.Values.config.cluster | default dict).replicas | default 3) -}}
{{- if lt (int .Values.brokers.count) $replicaCount -}}
{{- fail (printf "brokers.count is %d, and must be at least config.cluster.replicas, which is %d" (int .Values.brokers.count) $replicaCount) -}}
{{- end -}}
{{- $brokers := list -}}
{{- range $id := until (int .Values.brokers.count) -}}
{{- $host := printf "%s-broker-%d.%s-broker.%s.svc.%s" $.Release.Name $id $.Release.Name $.Release.Namespace $.Values.clusterDomain -}}
{{- $brokers = append $brokers (dict "id" $id "host" $host "port" (int $.Values.brokers.port)) -}}
{{- end -}}
{{- /* JSON is YAML, and unlike toYaml it never writes a large integer with an exponent. */ -}}
{{- mergeOverwrite (deepCopy .Values.config) (dict "cluster" (dict "brokers" $brokers)) | toPrettyJson -}}
{{- end -}}

{{- define "headstart.workerPod" -}}
{{- $worker := list . "worker" -}}
apiVersion: v1
kind: Pod
metadata:
  namespace: {{ include "headstart.workerNamespace" . }}
  labels: {{ include "headstart.labels" $worker }}
  annotations:
    cluster-autoscaler.kubernetes.io/safe-to-evict: "false"
    karpenter.sh/do-not-disrupt: "true"
spec:
  restartPolicy: Never
  terminationGracePeriodSeconds: 2
  {{- include "headstart.podFields" $worker | nindent 2 }}
  topologySpreadConstraints:
    - maxSkew: 1
      topologyKey: kubernetes.io/hostname
      labelSelector: {matchLabels: {{ include "headstart.labels" $worker }}}
      nodeTaintsPolicy: Honor
      # The scheduler would give the CPU that warm pods release to further workers.
      whenUnsatisfiable: {{ if .Values.workers.warmCpu }}DoNotSchedule{{ else }}ScheduleAnyway{{ end }}
  containers:
    - {{- include "headstart.containerFields" $worker | nindent 6 }}
        - --instance-id=$(POD_NAME)
{{- end -}}
