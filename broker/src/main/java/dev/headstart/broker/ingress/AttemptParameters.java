package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiRequest;
import dev.headstart.broker.shard.BatchAttempt;

/** The query parameters in which a producer describes a batch's earlier attempts. */
final class AttemptParameters {
  private AttemptParameters() {}

  static long getRefusedMs(ApiRequest request) {
    return request.getWholeNumber("refused_ms", 0);
  }

  static long getAgeMs(ApiRequest request) {
    return request.getWholeNumber("age_ms", BatchAttempt.NO_AGE);
  }
}
