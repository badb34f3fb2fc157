# A night of the large target, on separate machines

## The questions

The shipped scorer needs about 500 cores at 3,000,000 messages/s, and twelve brokers and the replayer need another 80. One machine can only rehearse that at a hundredth of the load.

1. Does a night of the large target hold the contract with the real scorer, TLS, a self-scaling fleet and a fault in every burst? Is its audit clean, and does its bill match the simulator's?
2. When the zone of the shard's leader is lost at the peak, does the output resume within 2 s, and does a self-scaling fleet hold the contract again within 30 s?
3. Does 3,000,000/s hold while one broker's disk is slow, and through partitions now that starved leaders hand over?
4. The first night collapsed in TLS handshakes. With BoringSSL, do the brokers carry its largest burst through a leader's failure? Eight machines of `paced` workers suffice for that.
5. Four cores did not suffice for that burst. Does a whole night hold on brokers of the six cores that `plan` recommends?
