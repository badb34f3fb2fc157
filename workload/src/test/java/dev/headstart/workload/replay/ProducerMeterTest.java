package dev.headstart.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerMeterTest {
  /** One producer takes 100 batches that are all due at once. The deadline is 2 s. */
  @ParameterizedTest
  @CsvSource({
    "a slow cluster, 0, 1, 50, false",
    "slow encoding, 0, 20, 1, true",
    "a late schedule, 500, 0, 1, true"
  })
  void blamesTheReplayerOnlyForItsOwnTime(
      String cause, long scheduleLagMs, long encodingMs, long clusterMs, boolean expected)
      throws InterruptedException {
    AtomicLong clockUs = new AtomicLong((520 + scheduleLagMs) * 1000);
    BatchQueue queue = new BatchQueue(clockUs::get);
    for (int match = 0; match < 100; match++) {
      queue.addRun(BatchQueueTest.createRun("m" + match, 1), 100);
    }
    queue.finishInput();
    OwnDelays delays = new OwnDelays(Measurement.Side.PRODUCER, 2000);
    ProducerMeter meter = new ProducerMeter(delays);

    for (BatchQueue.Batch batch = queue.takeBatch(); batch != null; batch = queue.takeBatch()) {
      long takenUs = clockUs.getAndAdd((encodingMs + clusterMs) * 1000);
      meter.recordBatch(batch, new ProducerMeter.Timing(takenUs, encodingMs * 1000, clockUs.get()));
    }

    assertThat(delays.getTotals().delayedCount() > 0).as(cause).isEqualTo(expected);
    assertThat(delays.takeProgressNote().contains("behind")).isEqualTo(expected);
    assertThat(delays.takeProgressNote()).isEmpty();
  }
}
