package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.OffsetRange;
import dev.headstart.core.config.Units;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The validated parameters of {@code GET /v1/scores}.
 *
 * @param shards the requested shards, ascending
 * @param fromMs the time in {@code from}; {@code start} then takes the earliest offset at that time
 * @param positions whether a JSON Lines response also says how far it has read past filtered
 *     records
 */
record ScoresQuery(
    List<Integer> shards,
    StartSelector start,
    OptionalLong fromMs,
    RecordFilter filter,
    boolean follow,
    boolean positions) {
  private static final String LAST_EVENT_ID = "Last-Event-ID";

  /** The meaning of {@code from}. */
  @FunctionalInterface
  interface StartSelector {
    /** Returns the first offset to send, or throws 400 or 410. */
    long selectOffset(int shard, OffsetRange available);
  }

  static ScoresQuery parse(ApiRequest request, int shardCount) {
    List<Integer> shards = parseShards(request.getQueryParameter("shard"), shardCount);
    // EventSource reconnects to the original URL, so its header takes precedence over from.
    Optional<String> lastEventId = request.getHeader(LAST_EVENT_ID).filter(id -> !id.isEmpty());
    String from = lastEventId.or(() -> request.getQueryParameter("from")).orElse("earliest");
    OptionalLong fromMs = parseTime(from);
    return new ScoresQuery(
        shards,
        parseStart(
            lastEventId.isPresent() ? LAST_EVENT_ID : "from",
            fromMs.isPresent() ? "earliest" : from,
            shards,
            shardCount),
        fromMs,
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

  private static StartSelector parseStart(
      String source, String from, List<Integer> shards, int shardCount) {
    if (from.equalsIgnoreCase("earliest")) {
      return (shard, available) -> available.earliest();
    }
    if (from.equalsIgnoreCase("latest")) {
      return (shard, available) -> available.end();
    }
    OffsetList offsets = OffsetList.parse(source, from, shardCount);
    for (int shard : shards) {
      if (!offsets.hasShard(shard)) {
        throw new ApiException(400, source + " has no offset for the requested shard " + shard);
      }
    }
    return (shard, available) -> requireAvailable(shard, offsets.getOffset(shard), available);
  }

  private static long requireAvailable(int shard, long offset, OffsetRange available) {
    String subject = "offset " + offset + " of shard " + shard;
    if (offset < available.earliest()) {
      String detail =
          "retention has removed " + subject + "; the earliest is " + available.earliest();
      throw new ApiException(
          detail,
          ApiResponse.ofProblem(
              410, detail, Map.of("shard", shard, "earliest_offset", available.earliest())));
    }
    if (offset > available.end()) {
      throw new ApiException(
          400, subject + " is beyond the shard's next offset, " + available.end());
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
