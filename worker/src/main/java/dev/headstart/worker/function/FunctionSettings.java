package dev.headstart.worker.function;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Units;
import dev.headstart.core.config.WorkerConfig;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The settings of a function instance. Every provider passes them as environment variables.
 *
 * @param warmUp how long the instance scores sample texts in its first warm-up call
 * @param secrets each is accepted, so that one can be replaced without failed calls
 * @param runtimeApi the host and port of Lambda's runtime API, or empty for an HTTP server
 */
record FunctionSettings(
    WorkerConfig worker,
    Duration warmUp,
    InetSocketAddress address,
    List<String> secrets,
    Optional<String> runtimeApi) {
  private static final String OPTION_PREFIX = "HEADSTART_SCORER_OPTION_";
  private static final String SECRET_VARIABLE = "HEADSTART_FUNCTION_SECRET";
  private static final int MIN_SECRET_LENGTH = 16;

  /** Other scorers wait for a server or run native code, and gain nothing from the compiler. */
  private static final Map<String, Duration> WARM_UP_BY_SCORER =
      Map.of("minilm", Duration.ofMillis(1500));

  /** Throws {@link InvalidInputException} for an invalid variable. */
  static FunctionSettings fromEnvironment(Map<String, String> environment) {
    Function<String, Optional<String>> lookup =
        name -> Optional.ofNullable(environment.get(name)).filter(value -> !value.isBlank());
    Map<String, String> options = new HashMap<>();
    environment.forEach(
        (name, value) -> {
          if (name.startsWith(OPTION_PREFIX)) {
            options.put(name.substring(OPTION_PREFIX.length()).toLowerCase(Locale.ROOT), value);
          }
        });
    String scorer = lookup.apply("HEADSTART_SCORER").orElse(WorkerConfig.DEFAULTS.scorer());
    WorkerConfig worker =
        new WorkerConfig(
            scorer,
            lookup.apply("HEADSTART_SCORER_JAR").map(Path::of),
            options,
            Optional.empty(),
            parseDuration("HEADSTART_SCORER_TIMEOUT", lookup)
                .orElse(WorkerConfig.DEFAULTS.scorerTimeout()),
            List.of());
    List<String> secrets =
        lookup
            .apply(SECRET_VARIABLE)
            .map(text -> List.of(text.strip().split("\\s+")))
            .orElse(List.of());
    if (secrets.stream().anyMatch(secret -> secret.length() < MIN_SECRET_LENGTH)) {
      throw new InvalidInputException(
          SECRET_VARIABLE + " must have at least " + MIN_SECRET_LENGTH + " characters");
    }
    return new FunctionSettings(
        worker,
        parseDuration("HEADSTART_FUNCTION_WARM_UP", lookup)
            .orElse(WARM_UP_BY_SCORER.getOrDefault(scorer.toLowerCase(Locale.ROOT), Duration.ZERO)),
        parseAddress(lookup, !secrets.isEmpty()),
        secrets,
        lookup.apply("AWS_LAMBDA_RUNTIME_API"));
  }

  private static InetSocketAddress parseAddress(
      Function<String, Optional<String>> lookup, boolean hasSecret) {
    String port = lookup.apply("PORT").orElse("8080");
    if (!port.matches("\\d{1,5}") || Integer.parseInt(port) > 65_535) {
      throw new InvalidInputException("PORT must be between 0 and 65535, found '" + port + "'");
    }
    String host = lookup.apply("HEADSTART_FUNCTION_HOST").orElse("127.0.0.1");
    InetSocketAddress address = new InetSocketAddress(host, Integer.parseInt(port));
    if (address.isUnresolved()) {
      throw new InvalidInputException("HEADSTART_FUNCTION_HOST '" + host + "' does not resolve");
    }
    if (!hasSecret && !address.getAddress().isLoopbackAddress()) {
      throw new InvalidInputException(
          SECRET_VARIABLE + " is required, because HEADSTART_FUNCTION_HOST is " + host);
    }
    return address;
  }

  private static Optional<Duration> parseDuration(
      String name, Function<String, Optional<String>> lookup) {
    try {
      return lookup.apply(name).map(Units::parseDuration);
    } catch (InvalidInputException e) {
      throw new InvalidInputException(name + ": " + e.getMessage(), e);
    }
  }
}
