package dev.headstart.core.config;

import dev.headstart.core.message.Identifiers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The tenants in force, and which tenant owned which prefix when. Usage is attributed by the
 * prefixes of its time, so a change of the section alters no earlier bill.
 *
 * @param overridden whether {@code current} was set at run time, and replaces the configured
 *     section
 * @param ownerships in the order of their start
 */
public record TenantSettings(Tenants current, boolean overridden, List<Ownership> ownerships) {
  public static final TenantSettings NONE = new TenantSettings(Tenants.NONE, false, List.of());

  /** Beyond this count, the ownerships that ended first are forgotten. */
  static final int MAX_ENDED_OWNERSHIPS = 2000;

  /**
   * A tenant's possession of a prefix, in Unix seconds.
   *
   * @param lastSecond inclusive; null until the ownership ends
   */
  public record Ownership(
      String tenant, String matchPrefix, long firstSecond, @Nullable Long lastSecond) {
    public boolean includesSecond(long second) {
      return firstSecond <= second && (lastSecond == null || second <= lastSecond);
    }

    /** {@code endSecond} is exclusive. */
    public boolean overlapsSeconds(long startSecond, long endSecond) {
      return firstSecond < endSecond && (lastSecond == null || startSecond <= lastSecond);
    }
  }

  public TenantSettings {
    ownerships = List.copyOf(ownerships);
  }

  /** Returns the settings of a cluster that has always had the section {@code tenants}. */
  public static TenantSettings ofConfigured(Tenants tenants) {
    return NONE.replaceSection(tenants, false, 0);
  }

  /**
   * Returns the settings after the section has become {@code next} at the Unix time {@code timeMs}.
   */
  public TenantSettings replaceSection(Tenants next, boolean isOverride, long timeMs) {
    long second = timeMs / 1000;
    List<Ownership> updated = new ArrayList<>();
    for (Ownership ownership : ownerships) {
      updated.add(
          ownership.lastSecond() != null
                  || hasPrefix(next, ownership.tenant(), ownership.matchPrefix())
              ? ownership
              : new Ownership(
                  ownership.tenant(), ownership.matchPrefix(), ownership.firstSecond(), second));
    }
    updated.stream()
        .filter(ownership -> ownership.lastSecond() != null)
        .sorted(Comparator.comparing(Ownership::lastSecond).reversed())
        .skip(MAX_ENDED_OWNERSHIPS)
        .toList()
        .forEach(updated::remove);
    for (Tenant tenant : next.listTenants()) {
      if (!hasPrefix(current, tenant.name(), tenant.matchPrefix())) {
        updated.add(new Ownership(tenant.name(), tenant.matchPrefix(), second, null));
      }
    }
    return new TenantSettings(next, isOverride, updated);
  }

  /** Returns the matches that the tokens of {@code tenantName} may use, if that tenant exists. */
  public Optional<TenantScope> findScope(String tenantName) {
    return current
        .findByName(tenantName)
        .map(
            tenant ->
                tenant.isDefault()
                    ? TenantScope.ofDefault(
                        ownerships.stream().map(Ownership::matchPrefix).toList())
                    : TenantScope.ofPrefix(tenant.name(), tenant.matchPrefix()));
  }

  /**
   * Returns the ownerships whose prefix starts {@code match}. If two include a second, the first
   * applies.
   */
  public List<Ownership> listOwnerships(String match) {
    String name = Identifiers.normalize(match);
    return ownerships.stream()
        .filter(ownership -> name.startsWith(ownership.matchPrefix()))
        .toList();
  }

  private static boolean hasPrefix(Tenants tenants, String name, String prefix) {
    return tenants
        .findByName(name)
        .filter(tenant -> tenant.matchPrefix().equals(prefix))
        .isPresent();
  }
}
