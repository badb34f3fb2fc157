package dev.headstart.simulator;

import dev.headstart.core.config.ConfigWriter;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.simulator.traffic.Workload;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prices the two changes outside Headstart that lower a night's cost most. */
public final class Improvements {
  private static final long ADDED_LEAD_MS = 10_000;

  private Improvements() {}

  /** Returns what a longer lead and a faster resume would save on {@code night}, in two lines. */
  public static String describeSavings(Workload night, HeadstartConfig config) {
    List<Outcome> outcomes =
        Simulator.runTrials(
            night,
            Stream.of(config, extendLead(config), halveResumes(config))
                .map(Trial::ofConfiguredPolicy)
                .toList());
    double cost = outcomes.get(0).getCoreSeconds();
    return String.format(
        Locale.ROOT,
        "Warnings that always come %d s earlier would save %.0f%%.%n"
            + "Resumes that are twice as fast would save %.0f%%.",
        ADDED_LEAD_MS / 1000,
        Math.max(0, 100 * (1 - outcomes.get(1).getCoreSeconds() / cost)),
        Math.max(0, 100 * (1 - outcomes.get(2).getCoreSeconds() / cost)));
  }

  private static HeadstartConfig extendLead(HeadstartConfig config) {
    long minLeadMs = config.autoscaler().minLead().toMillis() + ADDED_LEAD_MS;
    long maxLeadMs = Math.max(minLeadMs, config.autoscaler().maxLead().toMillis());
    String leads =
        config.autoscaler().signalLeads().entrySet().stream()
            .map(
                lead ->
                    "'%s': %dms"
                        .formatted(
                            lead.getKey().replace("'", "''"),
                            Math.max(minLeadMs, lead.getValue().toMillis())))
            .collect(Collectors.joining(", "));
    return config.with(
        "autoscaler",
        "{min_lead: %dms, max_lead: %dms, signal_leads: {%s}}"
            .formatted(minLeadMs, maxLeadMs, leads));
  }

  private static HeadstartConfig halveResumes(HeadstartConfig config) {
    String tiers =
        config.listWarmTiers().stream()
            .map(
                tier ->
                    new WarmTier(
                        tier.name(),
                        tier.kind(),
                        tier.resume().dividedBy(2),
                        tier.price(),
                        tier.suspend(),
                        tier.minBilling(),
                        tier.minAge(),
                        tier.maxWorkers()))
            .map(tier -> String.join(", ", ConfigWriter.toYaml(tier).lines().toList()))
            .collect(Collectors.joining("}, {", "[{", "}]"));
    return config.with("warm_pool.tiers", tiers).with("simulation.resume", "");
  }
}
