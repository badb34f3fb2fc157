# From the repository root: bin/headstart agent --config examples/provisioner/agent.yaml
node:
  data_directory: headstart-data/command-agent
agent:
  slots: 4
provisioner:
  launch: [examples/provisioner/local-processes.sh, launch]
  suspend: [examples/provisioner/local-processes.sh, suspend]
  resume: [examples/provisioner/local-processes.sh, resume]
  terminate: [examples/provisioner/local-processes.sh, terminate]
  list: [examples/provisioner/local-processes.sh, list]
