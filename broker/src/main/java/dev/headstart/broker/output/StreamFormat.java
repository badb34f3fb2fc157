package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.http.ApiResponse;
import dev.headstart.core.record.BlockFrameEncoder;
import java.util.Arrays;

/** How a scores response is encoded. */
public record StreamFormat(Framing framing, ContentCoding coding) {
  /** The media types, in order of preference. The last is the default. */
  public enum Framing {
    BLOCKS(BlockFrameEncoder.MEDIA_TYPE),
    EVENTS(ApiResponse.EVENT_STREAM),
    LINES("application/x-ndjson");

    private final String mediaType;

    Framing(String mediaType) {
      this.mediaType = mediaType;
    }
  }

  /** A stored block is sent whole, so a response with a key filter is always JSON. */
  static StreamFormat negotiateFormat(ApiRequest request, RecordFilter filter) {
    if (!filter.selectsKeys() && request.isAccepted("Accept", Framing.BLOCKS.mediaType)) {
      return new StreamFormat(Framing.BLOCKS, ContentCoding.IDENTITY);
    }
    ContentCoding coding =
        Arrays.stream(ContentCoding.values())
            .filter(candidate -> request.isAccepted("Accept-Encoding", candidate.getHeaderValue()))
            .findFirst()
            .orElse(ContentCoding.IDENTITY);
    boolean acceptsEvents = request.isAccepted("Accept", Framing.EVENTS.mediaType);
    return new StreamFormat(acceptsEvents ? Framing.EVENTS : Framing.LINES, coding);
  }

  boolean isEventStream() {
    return framing == Framing.EVENTS;
  }

  String getContentType() {
    return framing.mediaType + (framing == Framing.BLOCKS ? "" : "; charset=utf-8");
  }
}
