# Add these sections to the file of every broker, the agent and the workers' machine image.
agent:
  id: ec2
  slots: 1000

# The delays and prices are assumptions: measure yours. EC2 bills at least 60 s for each start.
warm_pool:
  tiers:
    - {name: hibernated, kind: hibernated, resume: 20s, suspend: 30s, price: 10%, min_billing: 60s, min_age: 2m}
    - {name: stopped, kind: stopped, resume: 40s, suspend: 30s, price: 5%, min_billing: 60s}

provisioner:
  launch: [/opt/headstart/examples/ec2/provisioner.py, --region=eu-west-1, launch]
  suspend: [/opt/headstart/examples/ec2/provisioner.py, --region=eu-west-1, suspend]
  resume: [/opt/headstart/examples/ec2/provisioner.py, --region=eu-west-1, resume]
  terminate: [/opt/headstart/examples/ec2/provisioner.py, --region=eu-west-1, terminate]
  list: [/opt/headstart/examples/ec2/provisioner.py, --region=eu-west-1, list]
  # EC2 allows five RunInstances or StartInstances requests at once, and then two a second.
  batch_size: 160
  max_concurrent_calls: 4
