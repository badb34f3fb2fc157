package dev.headstart.benchmarks.kafka;

import static java.util.Objects.requireNonNullElse;

import java.util.Set;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.ProcessorSupplier;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.jspecify.annotations.Nullable;

/** Advances each record's key state and forwards the record with it. One stream thread owns it. */
final class KeyStateProcessor implements Processor<String, JobRecord, String, JobRecord> {
  private static final String STATE_STORE = "key-states";
  private static final String PENDING_STORE = "pending-records";

  /** With {@code reordering}, a record waits until every lower {@code keySequence} is forwarded. */
  record Supplier(boolean reordering)
      implements ProcessorSupplier<String, JobRecord, String, JobRecord> {
    @Override
    public KeyStateProcessor get() {
      return new KeyStateProcessor(reordering);
    }

    @Override
    public Set<StoreBuilder<?>> stores() {
      StoreBuilder<?> states =
          createStore(STATE_STORE, JobRecord.createJsonSerde(StreamsKeyState.class));
      return reordering
          ? Set.of(states, createStore(PENDING_STORE, JobRecord.SERDE))
          : Set.of(states);
    }

    private static <V> StoreBuilder<?> createStore(String name, Serde<V> serde) {
      return Stores.keyValueStoreBuilder(Stores.inMemoryKeyValueStore(name), Serdes.String(), serde)
          .withCachingEnabled();
    }
  }

  private final boolean reordering;
  private ProcessorContext<String, JobRecord> context;
  private KeyValueStore<String, StreamsKeyState> states;
  private @Nullable KeyValueStore<String, JobRecord> pendingRecords;

  @SuppressWarnings("NullAway.Init") // Kafka Streams calls init before process.
  private KeyStateProcessor(boolean reordering) {
    this.reordering = reordering;
  }

  @Override
  public void init(ProcessorContext<String, JobRecord> context) {
    this.context = context;
    states = context.getStateStore(STATE_STORE);
    pendingRecords = reordering ? context.getStateStore(PENDING_STORE) : null;
  }

  @Override
  public void process(Record<String, JobRecord> input) {
    StreamsKeyState state = requireNonNullElse(states.get(input.key()), StreamsKeyState.INITIAL);
    JobRecord next = input.value();
    if (pendingRecords != null && next.keySequence() > state.sequence() + 1) {
      pendingRecords.put(formatPendingKey(input.key(), next.keySequence()), next);
      return;
    }
    while (next != null) {
      state = state.addScore(next.score());
      context.forward(input.withValue(next.withKeyState(state)));
      next = removePendingRecord(input.key(), state.sequence() + 1);
    }
    states.put(input.key(), state);
  }

  /** Reads first, because deleting an absent key would still write a changelog tombstone. */
  private @Nullable JobRecord removePendingRecord(String key, long sequence) {
    if (pendingRecords == null) {
      return null;
    }
    String pendingKey = formatPendingKey(key, sequence);
    JobRecord pending = pendingRecords.get(pendingKey);
    if (pending != null) {
      pendingRecords.put(pendingKey, null);
    }
    return pending;
  }

  private static String formatPendingKey(String key, long sequence) {
    return key + "/" + sequence;
  }
}
