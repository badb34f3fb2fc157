# The product with lanes, on separate machines

## The questions

On one 32-core machine, all brokers share one disk and the loopback network, and twelve brokers, the workers and the replayer together need more than its cores
at 3,000,000 messages/s. Only separate machines can show:

1. Do twelve 4-core brokers with lanes hold the contract at 3,000,000/s with 80% on one key, also while the shard's leader, a lane's leader or a worker machine fails?
2. What is the highest rate on 3, 6 and 12 brokers, and what stops it?
3. Does the new default of one shard hold `steepest-burst` through its leader's failure on three 4-core brokers? One shard once failed that.
