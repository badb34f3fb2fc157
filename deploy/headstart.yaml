# The same file serves every broker and agent. docs/configuration.md lists all settings.
cluster:
  brokers:
    - {id: 0, host: broker-0.example.com, port: 7400}
    - {id: 1, host: broker-1.example.com, port: 7400}
    - {id: 2, host: broker-2.example.com, port: 7400}

node:
  bind_host: 0.0.0.0

security:
  credentials_directory: /etc/headstart/credentials

admission:
  ceiling: 600k/s

autoscaler:
  worker_rate: 1000/s
  max_workers: 1000

storage:
  retention: 24h
