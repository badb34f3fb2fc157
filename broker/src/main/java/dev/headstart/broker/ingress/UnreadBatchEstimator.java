package dev.headstart.broker.ingress;

import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.core.config.TenantScope;
import dev.headstart.core.message.ChunkBodies;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the messages of a batch that was refused before its body was read. It assumes the
 * matches and the bytes per message of the latest batch with the same encoding and tenant.
 * Thread-safe.
 */
final class UnreadBatchEstimator {
  private static final long UNKNOWN_LENGTH = 0;
  private static final long TYPICAL_MESSAGE_BYTES = 150;

  private record Example(Map<String, Integer> countsByMatch, long contentLength) {}

  /** {@code isCompressed} is null for the latest batch of any encoding. */
  private record Source(@Nullable String tenant, @Nullable Boolean isCompressed) {}

  private final Map<Source, Example> examplesBySource = new ConcurrentHashMap<>();

  void recordBatch(ApiRequest request, Map<String, Integer> countsByMatch) {
    if (!countsByMatch.isEmpty()) {
      Example example = new Example(countsByMatch, getContentLength(request));
      examplesBySource.put(new Source(request.getTenantName(), isCompressed(request)), example);
      examplesBySource.put(new Source(request.getTenantName(), null), example);
    }
  }

  Map<String, Double> estimateCountsByMatch(ApiRequest request) {
    String prefix = request.findTenantScope().map(TenantScope::getMatchPrefix).orElse("");
    Example example =
        Stream.of(
                new Source(request.getTenantName(), isCompressed(request)),
                new Source(request.getTenantName(), null))
            .map(examplesBySource::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(
                new Example(
                    Map.of(prefix + TrafficSampler.OVERFLOW_MATCH, 1), TYPICAL_MESSAGE_BYTES));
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
