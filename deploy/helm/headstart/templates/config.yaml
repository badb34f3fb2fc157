apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}, namespace: {{ .Release.Namespace }}}
data:
  headstart.yaml: {{ include "headstart.config" . | quote }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}, namespace: {{ include "headstart.workerNamespace" . }}}
data:
  headstart.yaml: {{ include "headstart.config" . | quote }}
  worker-pod.json: {{ include "headstart.workerPod" . | fromYaml | toJson | quote }}
