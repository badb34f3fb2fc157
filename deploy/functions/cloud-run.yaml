# gcloud run services replace deploy/functions/cloud-run.yaml
# The brokers need: functions: {kind: http, target: "https://...", secret_file: FILE}
apiVersion: serving.knative.dev/v1
kind: Service
metadata:
  name: headstart-function
  annotations:
    # Only callers in the project's network reach the service.
    run.googleapis.com/ingress: internal
spec:
  template:
    metadata:
      annotations:
        # Equals functions.max_instances.
        autoscaling.knative.dev/maxScale: "1000"
    spec:
      # The controller counts on one call per instance.
      containerConcurrency: 1
      timeoutSeconds: 110
      containers:
        - image: registry.example.com/headstart-function
          resources:
            limits: {cpu: "1", memory: 512Mi}
          env:
            - {name: HEADSTART_FUNCTION_HOST, value: 0.0.0.0}
            - name: HEADSTART_FUNCTION_SECRET
              valueFrom:
                secretKeyRef: {name: headstart-function-secret, key: latest}
