package dev.headstart.core.config;

import dev.headstart.core.message.Identifiers;
import java.util.Optional;

/**
 * One entry of the {@code tenants} section.
 *
 * @param matchPrefix the start of the names of the tenant's matches; empty for the tenant "default"
 * @param ceiling highest admitted rate, over all of the tenant's matches and all brokers
 */
public record TenantConfig(@DefaultValue("") String matchPrefix, Optional<Rate> ceiling) {
  public TenantConfig {
    matchPrefix = Identifiers.normalize(matchPrefix);
    ceiling.ifPresent(rate -> ConfigChecks.requirePositive(rate.perSecond(), "ceiling"));
  }
}
