package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.core.config.Units;
import dev.headstart.core.record.BlockFrameEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The validated parameters of {@code GET /v1/scores}.
 *
 * @param shards the requested shards, ascending
 * @param startsAtEnd whether {@code from} is {@code latest}
 * @param fromMs the time in {@code from}
 * @param minReceivedMs that time also if {@code Last-Event-ID} replaces it as the start
 * @param toMs the response has only the records that were received before this time
 * @param listedOffsets the entries of {@code from}; none for its other forms
 * @param positions whether a JSON Lines response also says how far it has read past filtered
 *     records
 */
record ScoresQuery(
    List<Integer> shards,
    boolean startsAtEnd,
    OptionalLong fromMs,
    OptionalLong minReceivedMs,
    OptionalLong toMs,
    OffsetList listedOffsets,
    RecordFilter filter,
    boolean follow,
    boolean positions,
    GapPolicy gapPolicy) {

  static ScoresQuery parse(ApiRequest request, int shardCount) {
    List<Integer> shards = parseShards(request.getQueryParameter("shard"), shardCount);
    // EventSource reconnects to the original URL, so its header takes precedence over from.
    Optional<String> lastEventId = EndEvent.findLastPosition(request);
    String from =
        lastEventId
            .or(() -> request.getQueryParameter("from").map(EndEvent::toPosition))
            .orElse("earliest");
    OptionalLong fromMs = parseTime(from);
    OffsetList listedOffsets = new OffsetList(shardCount);
    boolean startsAtEnd = from.equalsIgnoreCase("latest");
    if (fromMs.isEmpty() && !startsAtEnd && !from.equalsIgnoreCase("earliest")) {
      String source = lastEventId.isPresent() ? EndEvent.LAST_EVENT_ID : "from";
      listedOffsets = OffsetList.parse(source, from, shardCount);
      requireShards(source, listedOffsets, shards);
    }
    RecordFilter filter = RecordFilter.parse(request);
    return new ScoresQuery(
        shards,
        startsAtEnd,
        fromMs,
        parseTime(request.getQueryParameter("from").orElse(from)),
        parseEndTime(request, fromMs),
        listedOffsets,
        filter,
        request.getFlag("follow", true),
        // The Java client, which alone accepts blocks, cannot know that its token is a filter.
        request.getFlag(
            "positions",
            filter.scope() != null && request.isAccepted("Accept", BlockFrameEncoder.MEDIA_TYPE)),
        GapPolicy.selectPolicy(request, filter));
  }

  private static OptionalLong parseEndTime(ApiRequest request, OptionalLong fromMs) {
    String text = request.getQueryParameter("to_ms").orElse(null);
    if (text == null) {
      return OptionalLong.empty();
    }
    long toMs = ApiRequest.parseWholeNumber("to_ms", text);
    if (toMs < fromMs.orElse(0)) {
      throw new ApiException(
          400,
          "to_ms (%d) is before from (%d); both are Unix milliseconds"
              .formatted(toMs, fromMs.getAsLong()));
    }
    return OptionalLong.of(toMs);
  }

  boolean isBounded() {
    return !follow || toMs.isPresent();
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

  private static void requireShards(String source, OffsetList offsets, List<Integer> shards) {
    for (int shard : shards) {
      if (!offsets.hasShard(shard)) {
        throw new ApiException(400, source + " has no offset for the requested shard " + shard);
      }
    }
  }

  /** Parses Unix milliseconds or ISO 8601, and returns nothing for the other forms of from. */
  private static OptionalLong parseTime(String from) {
    // An unescaped + in a query arrives as a space.
    return from.matches("[0-9]{10,}|[0-9]{4}-.*")
        ? OptionalLong.of(Units.parseTimeMs("from", from.replace(' ', '+')))
        : OptionalLong.empty();
  }
}
