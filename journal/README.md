# Journal

Each entry records one design decision or measurement: the problem, the options that were tried, and why one won.
An entry describes the code at the time of writing, and [docs/](../docs) describes the current product.
A line below says so if a later entry supersedes it.

[bugs/](bugs) has one report for each bug: how it showed, its cause, the fix and the test. Each file is named after its symptom.
The [known issues](../docs/known-issues.md) list the open ones.

## Replication and membership

- [replicated-log](replicated-log.md): Each shard is a Ratis group on the project's own transport. SOFAJRaft and Kafka were the alternatives.
- [lanes](lanes.md): Payload goes to one Raft group per broker, and the shard orders references, so one key can use every broker.
- [zones-and-growth](zones-and-growth.md): No zone holds a majority, rented brokers get new lanes and leave in one command, and five voters rejoin after a commit without them.
- [ratis-races](ratis-races.md): The races in Ratis 3.3.1, the workaround for each, and what to check before an upgrade.
- [cluster-core](cluster-core.md): One single-threaded coordinator per broker, which the simulation also runs. The entry has the protocol between brokers.
- [rolling-upgrades](rolling-upgrades.md): The cluster version rises in two steps, a stopping broker hands over its clients, and an agent's workers are replaced before it stops.
- [peer-rpc](peer-rpc.md): One RPC layer checks both identities in a handshake. A broker whose loop thread fails refuses leadership.
- [failure-detection](failure-detection.md): Followers compare their last entries, and the better one forces an election without a random delay.
- [unfit-leaders](unfit-leaders.md): Brokers report their fitness for each role, and a leader hands over to a strictly fitter follower.
- [one-bad-broker](one-bad-broker.md): A broker with a full disk, a damaged snapshot or stale state does not stop the others.
- [handoff](handoff.md): Each group's own log holds its placement, and every broker keeps a merged copy.
- [interrupted-moves](interrupted-moves.md): After faults during a move, replicas copy the most recent log. **Partly superseded** by [cluster-core](cluster-core.md) and [recovery-protocol](recovery-protocol.md).
- [membership-acknowledgement](membership-acknowledgement.md): A membership change is acknowledged once every member that answers has it, on at least two machines. **Partly superseded** by [cluster-core](cluster-core.md).
- [replaced-brokers](replaced-brokers.md): Each process has an incarnation in the topology, so a replaced broker cannot vote. **Partly superseded** by [cluster-core](cluster-core.md) and [peer-rpc](peer-rpc.md).
- [foreign-clusters](foreign-clusters.md): Brokers refuse Raft requests that have another cluster's id. **Partly superseded** by [peer-rpc](peer-rpc.md).
- [machine-ids](machine-ids.md): The default machine id is the kernel's boot id, which containers on one host share.
- [retried-commands](retried-commands.md): Settings and events get a version from the control leader, so a delayed copy cannot undo a later change.
- [slewed-cluster-clock](slewed-cluster-clock.md): The cluster's time slews towards the median clock by at most 1%, and only the operator steps it.
- [catch-up](catch-up.md): A replica catches up over parallel connections, and fetches snapshot chunks from both peers.
- [coordination-size](coordination-size.md): A review of the coordination code found almost no dead code. The size target was missed.

## Storage and recovery

- [storage-format](storage-format.md): The layout and compression of segment files, with the bytes per message of each option.
- [file-formats](file-formats.md): The stored formats of release 0.4. **Superseded** by [docs/formats.md](../docs/formats.md).
- [room-in-the-formats](room-in-the-formats.md): A checkpoint is a map from section ids to bytes, so that each part of the state can change independently.
- [snapshot-transfer](snapshot-transfer.md): A snapshot is a manifest of file prefixes, so a returning broker copies only what it lacks.
- [storage-errors](storage-errors.md): A failed file operation is never taken for missing data.
- [expired-texts-on-disk](expired-texts-on-disk.md): The open Raft segment is closed every 10 s, so that expired texts can be purged.
- [rejoin-guard](rejoin-guard.md): A starting replica is guarded, because its disk may be an old copy. **Partly superseded** by [old-disks](old-disks.md), [cluster-core](cluster-core.md) and [recovery-protocol](recovery-protocol.md).
- [old-disks](old-disks.md): A replica can prove that its disk is current, so a majority can restart, and old disks are detected.
- [recovery-protocol](recovery-protocol.md): A recovery raises a majority's term, verifies, and only then records its result. Logs are judged by their content.
- [offset-gaps](offset-gaps.md): Offsets are never reused: after a loss, the shard commits a gap.
- [online-backup](online-backup.md): Leaders briefly stop applying to capture a consistent cut. A restore installs it as a snapshot on every replica.
- [blocked-writes](blocked-writes.md): Log and history writes run on another thread with a timeout, so they cannot block a control thread.

## Ingress and deduplication

- [ingress-parsing](ingress-parsing.md): Each line is validated and then read by Jackson's byte parser, which leaves unescaped strings in the body. **Partly superseded** by [binary-ingest](binary-ingest.md).
- [binary-ingest](binary-ingest.md): Clients compress their batches and brokers store those bytes. A one-pass scanner reads usual JSON lines.
- [combined-requests](combined-requests.md): The small batches of 5 ms share one chunk and one command, which saves all of them or none.
- [plain-ingest](plain-ingest.md): A request without a producer id uses a reserved id in the existing commands, and only a key's home shard expires it.
- [export](export.md): An export's first record names the fields that occur only late, because DuckDB samples its columns.
- [deduplication](deduplication.md): A batch is registered on its producer's home shard, and then appended with a check on each shard. **Partly superseded** by [producers-stay-until-evicted](producers-stay-until-evicted.md) and [one-round-writes](one-round-writes.md).
- [one-round-writes](one-round-writes.md): One command registers a batch and appends its block on the home shard.
- [producers-stay-until-evicted](producers-stay-until-evicted.md): A producer's row does not expire. A full table evicts the oldest idle producer.
- [cancelled-batches](cancelled-batches.md): A client cancels a sequence with an empty batch before it splits or abandons the original.
- [large-batches](large-batches.md): A large batch is appended in parts, and each part applies only after the preceding ones.
- [entry-batching](entry-batching.md): Log entries have a minimum interval, and up to four are in flight.
- [shard-count](shard-count.md): A new cluster has one shard, with an entry every 25 ms, or every 10 ms for a lone producer.
- [key-ids](key-ids.md): Keys have numeric ids inside each replica, and their state is in arrays that short loops update.
- [idle-brokers](idle-brokers.md): Steady brokers of a large cluster poll each other less often. Twelve with lanes still miss their target.
- [warm-up](warm-up.md): A broker runs its message path on generated batches before it is ready.
- [state-limits](state-limits.md): Old producer rows move to disk, and the last fifth of the key and match limits is reserved for light users.
- [admission](admission.md): How brokers enforce one ceiling without a controller, and model the queue to refuse what would be late. **Partly superseded** by [admission-window](admission-window.md).
- [admission-window](admission-window.md): One window from the fleet's capacity and the measured drain rate, a wait that outlasts a failover, a probed latency target, and ranks for tenants and matches.
- [overloaded-brokers](overloaded-brokers.md): Why consumers fell behind when brokers lacked CPU or bandwidth, and how brokers and clients respond.

## Scoring and dispatch

- [scoring-and-ordering](scoring-and-ordering.md): The log fixes the order, any worker scores, and the scores are committed in log order.
- [dispatch](dispatch.md): Each result carries the worker's task limit, and slow tasks are reissued. **Partly superseded** by [admission](admission.md).
- [shared-dispatch](shared-dispatch.md): Each replica dispatches a stripe of the offsets, and tasks grow behind a backlog. **Partly superseded** by [scoring-by-holders](scoring-by-holders.md).
- [scoring-by-holders](scoring-by-holders.md): A shard's leader assigns whole chunks to the brokers that have them scored, and polls for the scores.
- [poison-messages](poison-messages.md): A message that hangs or ends a scorer is isolated by reissuing it with an announcement before each message. **Partly superseded** by [failing-texts](failing-texts.md).
- [failing-texts](failing-texts.md): A failing text is parked and corrected later. Only the scorer's own rejection is final.
- [many-hanging-texts](many-hanging-texts.md): Many hanging texts can still stall a small fleet, because every option that helps harms slow scorers, large scorers or fleets with frozen workers.
- [scorer](scorer.md): The first default model, the lexicon, the native libraries and the `paced` scorer. **Partly superseded** by [scorer-fine-tuning](scorer-fine-tuning.md).
- [scorer-speed](scorer-speed.md): Where the first model spent its time, and the options for a faster one. **Superseded** by [scorer-fine-tuning](scorer-fine-tuning.md).
- [scorer-start](scorer-start.md): Lower inlining limits and less parsing shorten the start of a function.
- [scorer-fine-tuning](scorer-fine-tuning.md): A smaller, fine-tuned transformer was 2.45 times as fast, and missed the language target. **Superseded** by [scorer-distillation](scorer-distillation.md).
- [scorer-distillation](scorer-distillation.md): The default scorer is a distilled LSTM that runs in Java. The entry has its accuracy and licences.
- [unreadable-languages](unreadable-languages.md): The scorer marks a text that it cannot read, and series count such texts separately.
- [operator-models](operator-models.md): Operators' models use the project's own reader of `tokenizer.json`, or a model server.
- [linear-tokenizing](linear-tokenizing.md): Tokenizing takes linear time on every text, including long runs of combining marks.

## Output, series and reports

- [output-encoding](output-encoding.md): The output encoder has constant field names, and copies strings in runs. **Partly superseded** by [shared-reads](shared-reads.md).
- [shared-reads](shared-reads.md): The Java client reads stored blocks, and JSON readers share encoded lines. **Partly superseded** by [striped-and-filtered-reads](striped-and-filtered-reads.md).
- [striped-and-filtered-reads](striped-and-filtered-reads.md): One consumer reads stripes from several brokers, and streams share one scan and one compression.
- [reader-recovery](reader-recovery.md): One scheduler serves current streams first, and gives the remaining time to streams that catch up.
- [series](series.md): The apply thread aggregates series as part of the shard's replicated state.
- [series-by-tag](series-by-tag.md): Chunks list their labels, and readers find a match's first 64 values by merging the shards' lists.
- [cacheable-answers](cacheable-answers.md): The latest sums and final ranges are cacheable, with `Vary` and without `public`.
- [observed-latency](observed-latency.md): Latency metrics use stored Unix times, so they include outages that the log clock misses.
- [history-and-reports](history-and-reports.md): What the cluster stores for reports, and how shadow mode and recording work. **Partly superseded** by [counting-in-the-log](counting-in-the-log.md).
- [counting-in-the-log](counting-in-the-log.md): Refusals and waits are committed in the shard's log, so a report counts each message once.
- [readiness](readiness.md): The cluster has one readiness verdict, derived from reasons with fixed codes.

## Clients and Kafka

- [client-failover](client-failover.md): The Java client uses blocking Apache HttpClient, and leaves a broker that is silent or slow.
- [client-errors](client-errors.md): Filtered streams send their position, and an error lists the invalid lines so that the producer can resend the rest.
- [producer-batching](producer-batching.md): A producer has one batch in flight, whose size adapts.
- [batch-size-and-round-trip](batch-size-and-round-trip.md): A batch grows, up to 64,000 messages, while its save takes little longer than the shortest one.
- [resumable-produce](resumable-produce.md): `produce` derives each sequence from the batch's first line, so it can resume after SIGKILL.
- [output-files](output-files.md): A command replaces a file only if that file holds the same kind of output.
- [kafka-connect](kafka-connect.md): The sink uses a batch's start offset as its sequence. The entry also covers rewinds, lag and the source.
- [kafka-transaction-audit](kafka-transaction-audit.md): The source audits and repairs transactions that Kafka committed in part or left open.

## Detectors and forecasts

- [detectors](detectors.md): Digests hold distinct sampled texts, which detectors test against a baseline. **Partly superseded** by [pooled-detector](pooled-detector.md) and [separate-text-tests](separate-text-tests.md).
- [dense-text-warnings](dense-text-warnings.md): Changes that detect more warnings on dense streams were reverted because of their cost.
- [pooled-detector](pooled-detector.md): One pooled test replaced the tests of single tokens, and missed its failure target. **Superseded** by [separate-text-tests](separate-text-tests.md).
- [separate-text-tests](separate-text-tests.md): Each kind of text evidence has its own test.
- [learned-forecaster](learned-forecaster.md): The rules were kept, because a learned model tripled the failures on another generator.
- [learned-values](learned-values.md): Learned values decay with a half-life, and filters remove producers' pauses and flushes from the demand.
- [noisy-rates](noisy-rates.md): A fall in the rate counts as a pause only beyond a margin for noise.
- [topics](topics.md): Terms are split apart from the detectors' tokens, and a G-test finds those that rise.
- [zone-cover](zone-cover.md): Warm workers in the other zones replace a lost one's, and brokers prefer their own zone's workers.
- [many-matches](many-matches.md): Every match has its own alerts, a small screen reads its texts, and its audience bounds its hedge.
- [small-matches](small-matches.md): With over eight matches, the small ones are forecast as one pool.
- [unwarned-rises](unwarned-rises.md): A measure of volatility sizes the cover for rises that have no warning.

## Capacity planning

- [hedge](hedge.md): A warning resumes part of the fleet, and the onset resumes the rest. **Superseded** by [planner](planner.md).
- [reserve](reserve.md): The warm reserve covers 105% of the ceiling. **Partly superseded** by [planner](planner.md).
- [feedback](feedback.md): The feedback loop measures the model's parameters, and uses the backlog only as a proportional term. **Partly superseded** by [planner](planner.md).
- [worker-conditions](worker-conditions.md): Each worker has one condition, and the copies of the settings stay.
- [planner](planner.md): One planner sizes the hedge, the warm tiers and a capped pool against a queue model.
- [function-tier](function-tier.md): Machines carry the base load, and function instances that are kept ready carry the bursts.
- [failover-budget](failover-budget.md): The plan leaves enough of the deadline for one failover during a burst.
- [capacity-in-work](capacity-in-work.md): The workers' capacity is adjusted for the length of the texts.
- [calibration](calibration.md): `calibrate` measures settings from recorded nights, searches only one, and narrows limits only on request.

## Controller, workers and deployment

- [controller-failover](controller-failover.md): Every replica runs a standby controller, and merges the committed state when it is elected.
- [fencing](fencing.md): A command lists an agent's complete intent at one log position, so lost or repeated commands are harmless.
- [agent-fan-out](agent-fan-out.md): Every agent connects to every broker. That serves 1,000 agents without a relay tree.
- [control-encoding](control-encoding.md): Control messages use JSON instead of Protobuf.
- [process-supervision](process-supervision.md): One shell signals the workers, and `setpriv` ends them when their agent dies.
- [worker-footprint](worker-footprint.md): Workers use blocking sockets and early compilation, which halves their CPU use.
- [live-tiers-and-placement](live-tiers-and-placement.md): Agents learn the warm tiers from commands, and extra launches spread the reserve over empty machines.
- [cloud-faults](cloud-faults.md): An unavailable worker stops counting at once, but is terminated only after a second observation.
- [ec2-example](ec2-example.md): One EC2 request launches many machines, and each derives its id from its launch index.
- [kubernetes](kubernetes.md): The pod provisioner makes four REST calls without a client library, and can resize a warm pod's CPU request.
- [tenants](tenants.md): A prefix of the match attributes everything, routes refuse a tenant's token by default, and a tenant holds no more of a limit than is free.
- [tls-handshakes](tls-handshakes.md): Brokers use BoringSSL, because the JDK's handshakes turned a short pause into a collapse.
- [security](security.md): The authority signs only brokers, so a leaked agent key cannot pose as a broker.

## Simulation and cost

- [generator](generator.md): Trace lines carry weights, and the generator omits regularities that a controller could exploit.
- [scenarios](scenarios.md): The reference for the generated scenarios and the rival policies.
- [simulator](simulator.md): The simulator runs the production controller, and models only the data plane and the machines.
- [baseline-tuning](baseline-tuning.md): How the rival policies are tuned, and which information they get.
- [held-out-results](held-out-results.md): Cost and failures on traffic that nothing was tuned on. **Partly superseded** by [cost-results](cost-results.md).
- [cost-results](cost-results.md): The simulated costs of each release, and the comparison of 0.5 with 0.4.

## Performance measurements

- [baseline](baseline.md): The first commit that did the whole job, against which later ones are measured.
- [broker-bottlenecks](broker-bottlenecks.md): The brokers' first limits on one machine were a single consumer connection and the JIT compiler.
- [write-path](write-path.md): The write path's profile, and the CPU and latency gain of each option.
- [thread-handoffs](thread-handoffs.md): Single thread handoffs were removed, instead of building one data loop per broker.
- [compiler-options](compiler-options.md): Of the JIT options that were tried, only lower inlining limits saved CPU, and only during warm-up.
- [resident-heap](resident-heap.md): Brokers keep their heap resident, because page faults on a growing heap delayed bursts.
- [kafka-comparison](kafka-comparison.md): The method and results of the comparisons with Kafka Streams and with a plain Kafka log.
- [full-scale](full-scale.md): Runs on 40 to 747 machines.
- [final-runs](final-runs.md): Release 0.3 on separate machines, and through a whole night on one.
- [cost-of-the-fixes](cost-of-the-fixes.md): The correctness fixes of 0.4 left the latency unchanged, and cost up to 10% more CPU.
- [where-the-time-goes](where-the-time-goes.md): Latency by stage and CPU by thread, on separate machines with the real scorer.
- [score-window](score-window.md): An entry holds the scores that apply in 60 ms, because four small entries in flight capped a shard's rate.
- [shared-audit](shared-audit.md): One part of a replay audits what all parts send to a shard, from the messages' numbers in the trace.
- [starved-leaders](starved-leaders.md): A leader that a quota or its host denies the CPU hands over to a follower that has it.
- [night-on-separate-machines](night-on-separate-machines.md): Two nights of the large target with the real scorer, and the loss of a zone at full load.
- [release-comparisons](release-comparisons.md): Release 0.5 beside 0.4 and the first working version.
- [lanes-at-scale](lanes-at-scale.md): The product at up to 6,000,000 messages/s on separate machines, and one shard through failovers.

## Fault tests and reviews

- [parallel-tests](parallel-tests.md): Modules and their tests run in parallel, and long simulations leave the quick loop.
- [fault-testing](fault-testing.md): The design of the fault checker, and the findings of each run.
- [fault-results-0.2](fault-results-0.2.md): The results of release 0.2 in each fault scenario.
- [partial-failures-under-load](partial-failures-under-load.md): Five delays that partial failures caused under load, and the change for each.
- [overlapping-faults](overlapping-faults.md): Fault scenarios run in network namespaces on one machine. The entry has the results of 0.3, and the commands.
- [record-check-of-0.5](record-check-of-0.5.md): The checker's runs with every feature under random faults, and what they found.
- [regressions-of-0.5](regressions-of-0.5.md): The reproduction scripts, the fault scenarios, upgrades from every release, and a fresh start.
- [record-check-of-0.4](record-check-of-0.4.md): A second checker's results for release 0.4.
- [operator-promises](operator-promises.md): A check of the documented operational behaviour under load and faults.
- [replay-audit](replay-audit.md): A message's id encodes its batch and index, so the replayer audits the output in bounded memory.
- [redesign-review](redesign-review.md): A review of the data path, and of the tests that were replaced after 0.1.
- [storage-review](storage-review.md): A review of replica storage, the shard formats and the append path.
- [retry-review](retry-review.md): A review of retries, admission, Kafka, series and reports.
- [failover-review](failover-review.md): A review of failure detection, shared dispatch and the write path.
- [alert-review](alert-review.md): A review of alerts, scaling and scorers, with 110 model-written traces.
- [output-and-pause-review](output-and-pause-review.md): A review of parallel encoding, pauses, hanging tiers and text tests.
