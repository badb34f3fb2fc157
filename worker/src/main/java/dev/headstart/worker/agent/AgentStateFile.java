package dev.headstart.worker.agent;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.DurableFiles;
import dev.headstart.core.io.WriterThread;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** Keeps the agent's generated id and its fences in one checksummed file. Not thread-safe. */
final class AgentStateFile implements FenceStore {
  /** Version 1 lacks the fence's cluster id, and version 2 the earlier fences. */
  private static final int OLDEST_FORMAT_VERSION = 1;

  private static final int FORMAT_VERSION = 3;

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

  /** {@code earlierFences} has one for each other cluster that the agent has served. */
  record State(String generatedId, Fence fence, List<Fence> earlierFences) {
    State {
      earlierFences = Objects.requireNonNullElse(earlierFences, List.of());
    }
  }

  private final WriterThread writer = new WriterThread("fence", WRITE_TIMEOUT, 1);
  private final Path file;
  private State state;

  AgentStateFile(Path dataDirectory) throws IOException {
    file = dataDirectory.resolve("agent.state");
    try {
      state =
          DurableFiles.read(file, OLDEST_FORMAT_VERSION, FORMAT_VERSION)
              .map(json -> Json.decode(json, State.class))
              .orElseGet(
                  () ->
                      new State(
                          "agent-" + UUID.randomUUID().toString().substring(24),
                          Fence.INITIAL,
                          List.of()));
    } catch (CorruptDataException e) {
      throw new InvalidInputException(
          e.getMessage()
              + "; delete it to start as a new agent, with another agent.id if one is set",
          e);
    }
    writeState(state);
  }

  String getGeneratedId() {
    return state.generatedId();
  }

  @Override
  public Fence getFence() {
    return state.fence();
  }

  @Override
  public List<Fence> listEarlierFences() {
    return state.earlierFences();
  }

  @Override
  public void saveFence(Fence fence) throws IOException {
    List<Fence> earlierFences =
        Stream.concat(state.earlierFences().stream(), Stream.of(state.fence()))
            .filter(
                earlier ->
                    earlier.clusterId() != null && !earlier.clusterId().equals(fence.clusterId()))
            .toList();
    State next = new State(state.generatedId(), fence, earlierFences);
    // A write that completes after its timeout only raises the stored fence.
    if (writer.submitWrite(() -> writeState(next)) != WriterThread.Outcome.COMPLETED) {
      throw new IOException("writes to " + file + " are blocked");
    }
    state = next;
  }

  private void writeState(State content) throws IOException {
    DurableFiles.write(file, FORMAT_VERSION, Json.encode(content));
  }
}
