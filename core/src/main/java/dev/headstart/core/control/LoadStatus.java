package dev.headstart.core.control;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Cluster-wide load. Rates are messages per second over about the last second.
 *
 * @param refusedRateByReason the parts of {@code refusedRate}
 * @param shortResource what most refusals for capacity name; null without such refusals
 * @param capacity the rate that the hot workers and the ready function instances can score
 * @param forecast the rate for which the policy is providing hot capacity
 * @param workersWithoutAlerts the running workers that the policy would need if no alert were open;
 *     null before release 0.5
 * @param backlog messages that are acknowledged and not yet scored
 * @param p99Ms the worst shard's 99th percentile from admission to score; null with no traffic
 * @param failingScorers the count of hot workers whose scorer fails on every text or does not
 *     return
 * @param quarantinedTexts the most texts that one broker reports as errors without scoring them
 * @param models the count of hot workers that run each model
 */
public record LoadStatus(
    double offeredRate,
    double admittedRate,
    double refusedRate,
    @JsonDeserialize(converter = KnownReasonFilter.class)
        Map<Refusal.Reason, Double> refusedRateByReason,
    @JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL)
        Refusal.@Nullable Resource shortResource,
    double scoredRate,
    double capacity,
    double forecast,
    @Nullable Integer workersWithoutAlerts,
    long backlog,
    @Nullable Double p99Ms,
    int failingScorers,
    int quarantinedTexts,
    Map<String, Integer> models) {
  public static final LoadStatus EMPTY =
      new LoadStatus(0, 0, 0, Map.of(), null, 0, 0, 0, null, 0, null, 0, 0, Map.of());

  /** Drops the refusal reasons of later releases. */
  static final class KnownReasonFilter
      extends StdConverter<Map<String, Double>, Map<Refusal.Reason, Double>> {
    @Override
    public Map<Refusal.Reason, Double> convert(Map<String, Double> ratesByName) {
      Map<Refusal.Reason, Double> rates = new EnumMap<>(Refusal.Reason.class);
      for (Refusal.Reason reason : Refusal.Reason.values()) {
        Double rate = ratesByName.get(reason.name().toLowerCase(Locale.ROOT));
        if (rate != null) {
          rates.put(reason, rate);
        }
      }
      return rates;
    }
  }
}
