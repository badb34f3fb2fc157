package dev.headstart.core.config;

/**
 * One tenant of a {@link Tenants}.
 *
 * @param index the position in {@link Tenants#listTenants}, which holds for that instance only
 * @param matchPrefix empty for the default tenant
 * @param ceilingPerSecond positive infinity if the tenant has no ceiling of its own
 */
public record Tenant(int index, String name, String matchPrefix, double ceilingPerSecond) {
  /** The tenant that owns every match that starts with no tenant's prefix. */
  public static final String DEFAULT_NAME = "default";

  public static final String NAME_PATTERN = "[A-Za-z0-9][\\w-]{0,62}";
  public static final String NAME_REQUIREMENT =
      "must be 1 to 63 letters, digits, '_' or '-', and start with a letter or digit";

  public boolean isDefault() {
    return index == 0;
  }

  public boolean hasCeiling() {
    return Double.isFinite(ceilingPerSecond);
  }
}
