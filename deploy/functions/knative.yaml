# kubectl create secret generic headstart-function --from-file=secret=FILE
# kubectl apply -f deploy/functions/knative.yaml
# The brokers need: functions: {kind: http, target: URL, secret_file: FILE, billing: instance}
apiVersion: serving.knative.dev/v1
kind: Service
metadata:
  name: headstart-function
  labels:
    networking.knative.dev/visibility: cluster-local
spec:
  template:
    metadata:
      annotations:
        # Equals functions.max_instances.
        autoscaling.knative.dev/max-scale: "1000"
        # Knative scales on the mean concurrency of this window, so it is as short as allowed.
        autoscaling.knative.dev/window: 6s
        # Keep-alive calls barely raise that mean, so this delay must outlast an alert.
        autoscaling.knative.dev/scale-down-delay: 3m
        # The activator stays in the path, and sends each call to an idle pod.
        autoscaling.knative.dev/target-burst-capacity: "-1"
    spec:
      containerConcurrency: 1
      timeoutSeconds: 110
      containers:
        - image: registry.example.com/headstart-function
          resources:
            requests: {cpu: "1", memory: 512Mi}
            limits: {memory: 512Mi}
          env:
            - {name: HEADSTART_FUNCTION_HOST, value: 0.0.0.0}
            - name: HEADSTART_FUNCTION_SECRET
              valueFrom:
                secretKeyRef: {name: headstart-function, key: secret}
