# Add these sections to the file of every broker, every agent and the workers' machine image.
node:
  # The availability zone of this broker's or agent's machine. Workers get their agent's.
  zone: eu-west-1a

agent:
  # Each zone has its own agent: ec2-a, ec2-b and ec2-c.
  id: ec2-a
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
