package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiRequest;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * How a scores response is encoded.
 *
 * @param serverSentEvents true for {@code text/event-stream}, false for JSON Lines
 */
public record StreamFormat(boolean serverSentEvents, ContentCoding coding) {
  private static final String EVENT_STREAM = "text/event-stream";
  private static final Pattern ZERO_QUALITY = Pattern.compile("\\s*[qQ]=0(\\.0*)?\\s*");

  static StreamFormat negotiateFormat(ApiRequest request) {
    ContentCoding coding =
        Arrays.stream(ContentCoding.values())
            .filter(candidate -> isAccepted(request, "Accept-Encoding", candidate.getHeaderValue()))
            .findFirst()
            .orElse(ContentCoding.IDENTITY);
    return new StreamFormat(isAccepted(request, "Accept", EVENT_STREAM), coding);
  }

  String getContentType() {
    return (serverSentEvents ? EVENT_STREAM : "application/x-ndjson") + "; charset=utf-8";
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
