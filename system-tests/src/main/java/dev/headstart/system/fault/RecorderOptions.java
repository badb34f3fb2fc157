package dev.headstart.system.fault;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The cluster and the workload of a {@link LoadRecorder}.
 *
 * @param credentialsDirectory the output of {@code headstart credentials}, with an admin token that
 *     is named after each confined {@link RecordedTenant}
 */
record RecorderOptions(
    List<URI> urls,
    int shardCount,
    int producerCount,
    double baselineRate,
    Set<Feature> features,
    Optional<Path> credentialsDirectory) {
  /** Returns options without features or credentials, for a caller that sends its own batches. */
  static RecorderOptions createDefault(List<URI> urls) {
    return new RecorderOptions(urls, 1, 0, 0, Set.of(), Optional.empty());
  }

  boolean hasTenantTokens() {
    return features.contains(Feature.TENANTS) && credentialsDirectory.isPresent();
  }

  RecorderOptions withUrls(List<URI> newUrls) {
    return new RecorderOptions(
        newUrls, shardCount, producerCount, baselineRate, features, credentialsDirectory);
  }
}
