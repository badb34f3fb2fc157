package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.shard.OffsetRange;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The validated parameters of {@code GET /v1/scores}.
 *
 * @param shards the requested shards, ascending
 * @param positions whether a JSON Lines response also says how far it has read past filtered
 *     records
 */
record ScoresQuery(
    List<Integer> shards,
    StartSelector start,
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
    request.rejectUnknownQueryParameters(
        List.of("from", "match", "shard", "stripe", "follow", "positions"));
    List<Integer> shards = parseShards(request.getQueryParameter("shard"), shardCount);
    // EventSource reconnects to the original URL, so its header takes precedence over from.
    Optional<String> lastEventId = request.getHeader(LAST_EVENT_ID).filter(id -> !id.isEmpty());
    String from = lastEventId.or(() -> request.getQueryParameter("from")).orElse("earliest");
    return new ScoresQuery(
        shards,
        parseStart(lastEventId.isPresent() ? LAST_EVENT_ID : "from", from, shards, shardCount),
        RecordFilter.parse(request),
        parseFlag(request, "follow", true),
        parseFlag(request, "positions", false));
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

  private static boolean parseFlag(ApiRequest request, String name, boolean defaultValue) {
    String text = request.getQueryParameter(name).orElse(String.valueOf(defaultValue));
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default ->
          throw new ApiException(400, name + " must be true or false, found \"" + text + "\"");
    };
  }
}
