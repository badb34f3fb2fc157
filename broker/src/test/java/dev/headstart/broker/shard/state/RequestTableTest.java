package dev.headstart.broker.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.Registration;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.ShardFixtures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestTableTest {
  private static final long WINDOW_MS = 3_600_000;
  private static final LogEntry.Settings SETTINGS =
      new LogEntry.Settings(1 << 30, 0, 4096, 1, 4, 0, WINDOW_MS, 100, SeriesSettings.DEFAULTS);

  @TempDir Path directory;
  private long clockMs;
  private long outageMs;

  private Registration applyCommand(TestReplica replica, ShardCommand command) throws IOException {
    return replica
        .apply(
            new LogEntry(clockMs, clockMs - outageMs, 1000 + clockMs, SETTINGS, List.of(command)))
        .get(0);
  }

  private static BatchId createRequest(String tenant, String key) {
    return new BatchId(RequestIds.formatKeyId(tenant, key), 0, 1);
  }

  private Registration registerRequest(TestReplica home, BatchId request) throws IOException {
    return applyCommand(home, new ShardCommand.Register(new BatchAttempt(request, 0)));
  }

  private int fillTable(TestReplica home, String tenant) throws IOException {
    int count = 0;
    while (registerRequest(home, createRequest(tenant, clockMs + "-" + count)).isAccepted()) {
      count++;
    }
    return count;
  }

  @Test
  void leavesRoomForEveryTenantAndFreesItAfterTheWindow() throws IOException {
    TestReplica home = new TestReplica(directory, 1 << 20);

    assertThat(fillTable(home, "default")).isEqualTo(100);
    home.takeSnapshot();
    home.restart();
    assertThat(fillTable(home, "sky")).isEqualTo(50);
    assertThat(fillTable(home, "bbc")).isEqualTo(25);

    clockMs += WINDOW_MS;
    applyCommand(home, new ShardCommand.Scores(0, new float[0]));
    assertThat(fillTable(home, "bbc")).isEqualTo(100);
  }

  @Test
  void doesNotCountAnOutageAgainstTheWindow() throws IOException {
    TestReplica home = new TestReplica(directory, 1 << 20);
    BatchId request = createRequest(null, "k");
    registerRequest(home, request);

    outageMs = 5 * WINDOW_MS;
    clockMs = outageMs + WINDOW_MS - 1;
    assertThat(registerRequest(home, request).outcome()).isEqualTo(Registration.Outcome.RETRY);
    clockMs++;
    assertThat(registerRequest(home, request).outcome()).isEqualTo(Registration.Outcome.NEW);
  }

  @Test
  void addsNothingToAnotherShardAfterTheHomeShardHasLostTheKey() throws IOException {
    TestReplica other = new TestReplica(directory.resolve("other"), 1 << 20);
    BatchId request = createRequest(null, "k");

    for (String homeName : List.of("lost", "recovered")) {
      clockMs += 60_000;
      Registration registration =
          registerRequest(new TestReplica(directory.resolve(homeName), 1 << 20), request);
      ShardCommand append =
          new ShardCommand.Append(
              request,
              ShardFixtures.encodeBlock(0, List.of(new ShardFixtures.Message("m", null, "goal")))
                  .chunks(),
              registration.receipt());
      assertThat(applyCommand(other, append).isAccepted()).isTrue();
    }

    assertThat(other.getState().getAdmittedCount()).isOne();
  }
}
