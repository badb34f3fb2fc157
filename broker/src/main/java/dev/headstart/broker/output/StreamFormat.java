package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiRequest;
import dev.headstart.core.record.BlockFrameEncoder;
import java.util.Arrays;
import java.util.regex.Pattern;

/** How a scores response is encoded. */
public record StreamFormat(Framing framing, ContentCoding coding) {
  /** The media types, in order of preference. The last is the default. */
  public enum Framing {
    BLOCKS(BlockFrameEncoder.MEDIA_TYPE),
    EVENTS("text/event-stream"),
    LINES("application/x-ndjson");

    private final String mediaType;

    Framing(String mediaType) {
      this.mediaType = mediaType;
    }
  }

  private static final Pattern ZERO_QUALITY = Pattern.compile("\\s*[qQ]=0(\\.0*)?\\s*");

  /** A stored block is sent whole, so a response with a filter is always JSON. */
  static StreamFormat negotiateFormat(ApiRequest request, RecordFilter filter) {
    if (filter.acceptsAll() && isAccepted(request, "Accept", Framing.BLOCKS.mediaType)) {
      return new StreamFormat(Framing.BLOCKS, ContentCoding.IDENTITY);
    }
    ContentCoding coding =
        Arrays.stream(ContentCoding.values())
            .filter(candidate -> isAccepted(request, "Accept-Encoding", candidate.getHeaderValue()))
            .findFirst()
            .orElse(ContentCoding.IDENTITY);
    boolean acceptsEvents = isAccepted(request, "Accept", Framing.EVENTS.mediaType);
    return new StreamFormat(acceptsEvents ? Framing.EVENTS : Framing.LINES, coding);
  }

  boolean isEventStream() {
    return framing == Framing.EVENTS;
  }

  String getContentType() {
    return framing.mediaType + (framing == Framing.BLOCKS ? "" : "; charset=utf-8");
  }

  private static boolean isAccepted(ApiRequest request, String header, String value) {
    return Arrays.stream(request.getHeader(header).orElse("").split(",", -1))
        .map(entry -> entry.split(";", 2))
        .anyMatch(
            parts ->
                parts[0].strip().equalsIgnoreCase(value)
                    && (parts.length == 1 || !ZERO_QUALITY.matcher(parts[1]).matches()));
  }
}
