package dev.headstart.core.config;

import java.time.Duration;

/** Validation for the constructors of configuration sections. Keys are relative to the section. */
public final class ConfigChecks {
  private ConfigChecks() {}

  public static void require(boolean condition, String key, String requirement) {
    if (!condition) {
      throw new InvalidSettingException(key, requirement);
    }
  }

  public static void requireValidHost(String host, boolean usesTls, String key) {
    HostNames.findViolation(host, usesTls)
        .ifPresent(violation -> require(false, key, "has a host that " + violation));
  }

  /** Checks the host of {@code authority}, which may have a port and be an IPv6 address. */
  static void requireValidAuthority(String authority, String key) {
    if (!authority.matches("\\[[0-9a-fA-F:.]+](:[0-9]+)?")) {
      requireValidHost(authority.replaceFirst(":[0-9]+$", ""), /* usesTls= */ false, key);
    }
  }

  /** Accepts the syntax of a Kubernetes label value, which covers the clouds' zone names. */
  public static void requireValidZone(String zone, String key) {
    require(
        zone.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}"),
        key,
        "must be 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit");
  }

  public static void requirePositive(double value, String key) {
    require(value > 0, key, "must be greater than 0");
  }

  public static void requirePositive(Duration value, String key) {
    require(value.compareTo(Duration.ZERO) > 0, key, "must be longer than 0s");
  }

  public static void requireFraction(double value, String key) {
    require(value >= 0 && value <= 1, key, "must be between 0 and 1, found " + value);
  }
}
