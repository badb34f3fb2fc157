package dev.headstart.broker.series;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.broker.http.EndEvent;
import dev.headstart.broker.shard.SeriesQuery;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.SeriesConfig;
import dev.headstart.core.config.Units;
import dev.headstart.core.message.Identifiers;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The validated parameters of {@code GET /v1/matches/{match}/series}.
 *
 * @param query starts at a multiple of {@code intervalSeconds}
 * @param endSecond the end of the last interval
 * @param isFixedRange whether the URL alone selects the rows, whenever it is requested
 * @param marksEnd whether a complete JSON Lines response ends with a line that says so
 * @param includesUnscored whether an interval with only errors or unreadable texts has a row
 * @param sentRowCount the rows of the first interval that an earlier response has sent
 */
record SeriesRequest(
    SeriesQuery query,
    long intervalSeconds,
    long endSecond,
    boolean follow,
    boolean isEventStream,
    boolean isFixedRange,
    boolean marksEnd,
    boolean includesUnscored,
    long sentRowCount) {
  private static final String MAX_INTERVAL = "366d";
  private static final String TAG_PREFIX = "tag:";

  /** Later times are equivalent, and this one leaves room to round up. */
  private static final long MAX_TIME_MS = Long.MAX_VALUE / 2;

  private static final Pattern EVENT_ID = Pattern.compile("([0-9]{1,18}):([0-9]{1,9})");

  static SeriesRequest parse(ApiRequest request, long nowMs) {
    long intervalMs =
        parseDurationMs(
            "interval", request.getQueryParameter("interval").orElse("1s"), MAX_INTERVAL);
    long fromMs = Math.min(MAX_TIME_MS, request.getWholeNumber("from_ms", 0));
    long endMs =
        IntervalAggregator.roundUp(
            Math.min(MAX_TIME_MS, request.getWholeNumber("to_ms", MAX_TIME_MS)), intervalMs);
    if (fromMs > request.getWholeNumber("to_ms", MAX_TIME_MS)) {
      throw new ApiException(400, "from_ms must not be after to_ms");
    }
    long sentRowCount = 0;
    String lastEventId = EndEvent.findLastPosition(request).orElse("");
    if (!lastEventId.isEmpty()) {
      Matcher parts = EVENT_ID.matcher(lastEventId);
      if (!parts.matches()) {
        throw new ApiException(
            400,
            "Last-Event-ID must be the id of an event of this series, found \""
                + lastEventId
                + "\"");
      }
      fromMs = Long.parseLong(parts.group(1));
      sentRowCount = Long.parseLong(parts.group(2));
    }
    long requestedEndMs = endMs;
    boolean isEventStream = request.isAccepted("Accept", ApiResponse.EVENT_STREAM);
    boolean follow = request.getFlag("follow", true);
    if (!follow) {
      endMs = Math.min(endMs, (nowMs / 1000 + 1) * 1000 / intervalMs * intervalMs);
    }
    return new SeriesRequest(
        parseQuery(request, IntervalAggregator.roundUp(fromMs, intervalMs) / 1000),
        intervalMs / 1000,
        endMs / 1000,
        follow,
        isEventStream,
        requestedEndMs <= nowMs && !isEventStream && lastEventId.isEmpty(),
        request.getFlag("end_marker", false),
        request.getFlag("include_unscored", false),
        sentRowCount);
  }

  boolean isBounded() {
    return endSecond < MAX_TIME_MS / 1000;
  }

  /** Parses the parameter {@code name} as whole seconds up to {@code maxText}, or throws 400. */
  static long parseDurationMs(String name, String text, String maxText) {
    Duration duration;
    try {
      duration = Units.parseDuration(text);
    } catch (InvalidInputException e) {
      duration = Duration.ZERO;
    }
    if (duration.isZero()
        || duration.toNanosPart() != 0
        || duration.compareTo(Units.parseDuration(maxText)) > 0) {
      throw new ApiException(
          400,
          "%s must be a multiple of 1s up to %s, such as 10s or 1m, found \"%s\""
              .formatted(name, maxText, text));
    }
    return duration.toMillis();
  }

  private static SeriesQuery parseQuery(ApiRequest request, long fromSecond) {
    String match = Identifiers.normalize(request.getPathParameter("match"));
    String player = request.getQueryParameter("player").map(Identifiers::normalize).orElse(null);
    Optional<String> by = request.getQueryParameter("by");
    boolean byPlayer = by.filter("player"::equalsIgnoreCase).isPresent();
    String tag = byPlayer ? null : by.map(SeriesRequest::parseGroupingTag).orElse(null);
    String tagValue = null;
    String filter = request.getQueryParameter("tag").orElse(null);
    if (filter != null) {
      String[] parts = filter.split(":", 2);
      if (parts.length < 2 || !SeriesConfig.isValidName(parts[0])) {
        throw new ApiException(
            400, "tag must be NAME:VALUE, such as team:home, found \"" + filter + "\"");
      } else if (tag != null && !tag.equals(parts[0])) {
        throw new ApiException(
            400, "by and tag must name the same tag: a series counts each tag by itself");
      }
      tag = parts[0];
      tagValue = Identifiers.normalize(parts[1]);
    }
    if (tag != null && (byPlayer || player != null)) {
      throw new ApiException(
          400, "a series is of players or of a tag; omit one of the parameters player, by and tag");
    }
    return new SeriesQuery(match, player, byPlayer, tag, tagValue, fromSecond);
  }

  private static String parseGroupingTag(String by) {
    if (SeriesConfig.isBuiltInTag(by)) {
      return by;
    } else if (!by.startsWith(TAG_PREFIX)
        || !SeriesConfig.isValidName(by.substring(TAG_PREFIX.length()))) {
      throw new ApiException(
          400, "by must be player or tag:NAME, such as tag:team or tag:lang, found \"" + by + "\"");
    }
    return by.substring(TAG_PREFIX.length());
  }
}
