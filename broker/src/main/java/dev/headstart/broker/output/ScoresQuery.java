package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.core.config.Units;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The validated parameters of {@code GET /v1/scores}.
 *
 * @param shards the requested shards, ascending
 * @param fromMs the time in {@code from}; {@code start} then takes the earliest offset at that time
 * @param listedOffsets the entries of {@code from}; none for its other forms
 * @param positions whether a JSON Lines response also says how far it has read past filtered
 *     records
 */
record ScoresQuery(
    List<Integer> shards,
    StartSelector start,
    OptionalLong fromMs,
    OffsetList listedOffsets,
    RecordFilter filter,
    boolean follow,
    boolean positions) {
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  /** The meaning of {@code from}. */
  @FunctionalInterface
  interface StartSelector {
    /** Returns the first offset to send, or throws 400. */
    long selectOffset(int shard, OffsetRange available);
  }

  static ScoresQuery parse(ApiRequest request, int shardCount) {
    List<Integer> shards = parseShards(request.getQueryParameter("shard"), shardCount);
    // EventSource reconnects to the original URL, so its header takes precedence over from.
    Optional<String> lastEventId = request.getHeader(LAST_EVENT_ID).filter(id -> !id.isEmpty());
    String from = lastEventId.or(() -> request.getQueryParameter("from")).orElse("earliest");
    OptionalLong fromMs = parseTime(from);
    OffsetList listedOffsets = new OffsetList(shardCount);
    StartSelector start;
    if (fromMs.isPresent() || from.equalsIgnoreCase("earliest")) {
      start = (shard, available) -> available.earliest();
    } else if (from.equalsIgnoreCase("latest")) {
      start = (shard, available) -> available.end();
    } else {
      String source = lastEventId.isPresent() ? LAST_EVENT_ID : "from";
      listedOffsets = OffsetList.parse(source, from, shardCount);
      start = createListSelector(source, listedOffsets, shards);
    }
    return new ScoresQuery(
        shards,
        start,
        fromMs,
        listedOffsets,
        RecordFilter.parse(request),
        request.getFlag("follow", true),
        request.getFlag("positions", false));
  }

  private static List<Integer> parseShards(Optional<String> parameter, int shardCount) {
    if (parameter.isEmpty()) {
      return IntStream.range(0, shardCount).boxed().toList();
    }
    return Arrays.stream(parameter.get().split(",", -1))
        .map(shard -> OffsetList.parseShard(shard, shardCount))
        .distinct()
        .sorted()
        .toList();
  }

  private static StartSelector createListSelector(
      String source, OffsetList offsets, List<Integer> shards) {
    for (int shard : shards) {
      if (!offsets.hasShard(shard)) {
        throw new ApiException(400, source + " has no offset for the requested shard " + shard);
      }
    }
    return (shard, available) -> requireAvailable(shard, offsets, available);
  }

  private static long requireAvailable(int shard, OffsetList offsets, OffsetRange available) {
    long offset = offsets.getOffset(shard);
    // An entry with a time has been checked, so its messages exist and await a new score.
    if (offset > available.end() && offsets.findPosition(shard).isEmpty()) {
      throw new ApiException(
          400,
          "offset "
              + offset
              + " of shard "
              + shard
              + " is beyond the shard's next offset, "
              + available.end());
    }
    return offset;
  }

  /** Parses Unix milliseconds or ISO 8601, and returns nothing for the other forms of from. */
  private static OptionalLong parseTime(String from) {
    // An unescaped + in a query arrives as a space.
    return from.matches("[0-9]{10,}|[0-9]{4}-.*")
        ? OptionalLong.of(Units.parseTimeMs("from", from.replace(' ', '+')))
        : OptionalLong.empty();
  }
}
