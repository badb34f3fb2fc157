package dev.headstart.benchmarks.kafka;

import dev.headstart.workload.replay.ReplayResult;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/** Three brokers and a fleet of {@code paced} workers that run the keyed scoring job. */
interface SystemUnderTest extends AutoCloseable {
  Path getTraceFile();

  /** Replays {@link #getTraceFile} in an open loop, drains the output and audits it. */
  ReplayResult replayTrace() throws IOException, InterruptedException;

  /** Launches worker processes without waiting for them. May be called during a replay. */
  void growFleet(int workerCount) throws IOException;

  /** Sets the size of the fleet between trials. Only Kafka uses {@code tuning}. */
  void prepareFleet(int workerCount, StreamsTuning tuning)
      throws IOException, InterruptedException, GeneralSecurityException;

  /** Returns the number of workers that are assigned scoring work. */
  int countActiveWorkers() throws IOException, InterruptedException;

  @Override
  void close();
}
