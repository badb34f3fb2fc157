package dev.headstart.broker.ingress;

import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.core.message.ChunkBodies;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Estimates the messages of a batch that was refused before its body was read. It assumes the
 * matches and the bytes per message of the latest batch with the same encoding. Thread-safe.
 */
final class UnreadBatchEstimator {
  private static final long UNKNOWN_LENGTH = 0;
  private static final long TYPICAL_MESSAGE_BYTES = 150;

  private record Example(Map<String, Integer> countsByMatch, long contentLength) {}

  private final Map<Boolean, Example> examplesByCompression = new ConcurrentHashMap<>();
  private volatile Example latest =
      new Example(Map.of(TrafficSampler.OVERFLOW_MATCH, 1), TYPICAL_MESSAGE_BYTES);

  void recordBatch(ApiRequest request, Map<String, Integer> countsByMatch) {
    if (!countsByMatch.isEmpty()) {
      Example example = new Example(countsByMatch, getContentLength(request));
      examplesByCompression.put(isCompressed(request), example);
      latest = example;
    }
  }

  Map<String, Double> estimateCountsByMatch(ApiRequest request) {
    Example example = examplesByCompression.getOrDefault(isCompressed(request), latest);
    long contentLength = getContentLength(request);
    double scale =
        contentLength == UNKNOWN_LENGTH || example.contentLength() == UNKNOWN_LENGTH
            ? 1
            : (double) contentLength / example.contentLength();
    return example.countsByMatch().entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, count -> scale * count.getValue()));
  }

  private static boolean isCompressed(ApiRequest request) {
    return request.getMediaType().equals(ChunkBodies.MEDIA_TYPE)
        || !request.getHeader("Content-Encoding").orElse("identity").equalsIgnoreCase("identity");
  }

  /** The HTTP decoder has validated the header. */
  private static long getContentLength(ApiRequest request) {
    return request.getHeader("Content-Length").map(Long::parseLong).orElse(UNKNOWN_LENGTH);
  }
}
