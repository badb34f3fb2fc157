package dev.headstart.simulator;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.SignalsConfig;
import dev.headstart.simulator.policy.Parameter;
import dev.headstart.simulator.policy.PolicyContext;
import dev.headstart.simulator.policy.PolicyKind;
import dev.headstart.simulator.traffic.Workload;
import dev.headstart.workload.Names;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One policy with its settings.
 *
 * @param warmPool whether the policy may use the configured warm pool
 * @param values the policy parameters that differ from its defaults
 */
public record Trial(
    PolicyKind policy, HeadstartConfig config, boolean warmPool, Map<String, Double> values) {
  private static final double MAX_PARAMETER_VALUE = 1e6;

  /** Returns the policy as shipped. */
  public static Trial ofDefaults(PolicyKind policy, HeadstartConfig config) {
    return new Trial(policy, config, policy.hasWarmPoolByDefault(), Map.of());
  }

  /** Returns the policy that a cluster with {@code config} runs. */
  public static Trial ofConfiguredPolicy(HeadstartConfig config) {
    return ofDefaults(PolicyKind.valueOf(config.autoscaler().policy().name()), config);
  }

  boolean readsTexts() {
    SignalsConfig signals = config.autoscaler().signals();
    return policy == PolicyKind.SIGNAL && (signals.sentiment() || signals.keywordVelocity());
  }

  Trial withValues(Map<String, Double> changedValues) {
    Map<String, Double> merged = new TreeMap<>(values);
    merged.putAll(changedValues);
    return new Trial(policy, config, warmPool, merged);
  }

  /** Returns the values as {@code name=value} pairs, the syntax of {@code simulate --param}. */
  public String formatValues() {
    return values.isEmpty()
        ? "defaults"
        : new TreeMap<>(values)
            .entrySet().stream()
                .map(entry -> entry.getKey() + "=" + Parameter.formatValue(entry.getValue()))
                .collect(Collectors.joining(","));
  }

  PolicyContext createContext(Workload workload) {
    workload
        .getEvents()
        .forEach(line -> config.autoscaler().signals().checkEventName(line.event()));
    HeadstartConfig effective = warmPool ? config : config.with("autoscaler.max_warm_workers", "0");
    if (!policy.isProduction()) {
      // The baselines' systems queue instead, and so can use the whole deadline.
      effective = effective.with("admission.refuse_over_capacity", "false");
    }
    PolicyContext context = new PolicyContext(workload, effective, values);
    List<Parameter> parameters = policy.listParameters(context);
    values.forEach((name, value) -> checkValue(parameters, name, value));
    return context;
  }

  private void checkValue(List<Parameter> parameters, String name, double value) {
    Parameter parameter =
        parameters.stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "policy %s has no parameter '%s'; expected one of %s"
                            .formatted(
                                Names.formatName(policy),
                                name,
                                parameters.stream().map(Parameter::name).toList())));
    boolean zeroAllowed = parameter.candidates().contains(0.0);
    if (!(value <= MAX_PARAMETER_VALUE && (value > 0 || (zeroAllowed && value == 0)))) {
      throw new InvalidInputException(
          "parameter %s must be %s 0 and at most 1000000, found %s"
              .formatted(name, zeroAllowed ? "at least" : "above", value));
    }
  }
}
