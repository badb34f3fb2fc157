package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A validated {@code tenants} section, and the lookup from a match to its tenant. It is immutable.
 * A lookup is a binary search without allocation: prefixes do not overlap, so in sorted order only
 * one of them can start a name.
 */
public final class Tenants {
  public static final int MAX_TENANT_COUNT = 1000;

  /** A cluster without a {@code tenants} section: every match belongs to the default tenant. */
  public static final Tenants NONE = new Tenants(Map.of());

  private static final int MAX_PREFIX_BYTES = 64;

  private final Map<String, TenantConfig> section;
  private final List<Tenant> tenants;
  private final Map<String, Tenant> tenantsByName = new HashMap<>();
  private final List<String> prefixes;
  private final Tenant[] inUtf16Order;
  private final Tenant[] inUtf8Order;
  private final byte[][] utf8Prefixes;

  /** The JSON form of an entry. {@code ceiling} is in messages per second. */
  record JsonEntry(String matchPrefix, @Nullable Double ceiling) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Tenants fromJson(Map<String, JsonEntry> entries) {
    Map<String, TenantConfig> section = new HashMap<>();
    entries.forEach(
        (name, entry) ->
            section.put(
                name,
                new TenantConfig(
                    entry.matchPrefix(), Optional.ofNullable(entry.ceiling()).map(Rate::new))));
    return of(section);
  }

  @JsonValue
  Map<String, JsonEntry> toJson() {
    Map<String, JsonEntry> entries = new TreeMap<>();
    section.forEach(
        (name, config) ->
            entries.put(
                name,
                new JsonEntry(
                    config.matchPrefix(), config.ceiling().map(Rate::perSecond).orElse(null))));
    return entries;
  }

  /** Throws {@link dev.headstart.core.InvalidInputException} if {@code section} is invalid. */
  public static Tenants of(Map<String, TenantConfig> section) {
    return section.isEmpty() ? NONE : new Tenants(section);
  }

  private Tenants(Map<String, TenantConfig> section) {
    require(
        section.size() <= MAX_TENANT_COUNT,
        "tenants",
        "must have at most " + MAX_TENANT_COUNT + " entries");
    this.section = Collections.unmodifiableMap(new TreeMap<>(section));
    List<Tenant> all = new ArrayList<>();
    all.add(
        createTenant(
            0,
            Tenant.DEFAULT_NAME,
            section.getOrDefault(Tenant.DEFAULT_NAME, new TenantConfig("", Optional.empty()))));
    this.section.forEach(
        (name, config) -> {
          if (!name.equals(Tenant.DEFAULT_NAME)) {
            all.add(createTenant(all.size(), name, config));
          }
        });
    tenants = List.copyOf(all);
    tenants.forEach(tenant -> tenantsByName.put(tenant.name(), tenant));
    inUtf16Order = sortNamedTenants(Comparator.comparing(Tenant::matchPrefix));
    prefixes = Arrays.stream(inUtf16Order).map(Tenant::matchPrefix).toList();
    inUtf8Order =
        sortNamedTenants(Comparator.comparing(Tenants::encodePrefix, Arrays::compareUnsigned));
    utf8Prefixes = Arrays.stream(inUtf8Order).map(Tenants::encodePrefix).toArray(byte[][]::new);
    for (int index = 1; index < inUtf16Order.length; index++) {
      Tenant previous = inUtf16Order[index - 1];
      require(
          !inUtf16Order[index].matchPrefix().startsWith(previous.matchPrefix()),
          "tenants." + inUtf16Order[index].name() + ".match_prefix",
          "must not start with '%s', the prefix of the tenant %s"
              .formatted(previous.matchPrefix(), previous.name()));
    }
  }

  private static Tenant createTenant(int index, String name, TenantConfig config) {
    String key = "tenants." + name;
    require(
        name.matches(Tenant.NAME_PATTERN),
        key,
        "has an invalid name, which " + Tenant.NAME_REQUIREMENT);
    String prefix = config.matchPrefix();
    if (index == 0) {
      require(
          prefix.isEmpty(),
          key + ".match_prefix",
          "must be absent: this tenant owns the matches that start with no prefix");
    } else {
      require(
          !prefix.isEmpty() && prefix.getBytes(UTF_8).length <= MAX_PREFIX_BYTES,
          key + ".match_prefix",
          "is required, and must have 1 to " + MAX_PREFIX_BYTES + " bytes");
      require(
          !prefix.startsWith("("),
          key + ".match_prefix",
          "must not start with '(', as the name (other matches) does");
    }
    return new Tenant(
        index,
        name,
        prefix,
        config.ceiling().map(Rate::perSecond).orElse(Double.POSITIVE_INFINITY));
  }

  private static byte[] encodePrefix(Tenant tenant) {
    return tenant.matchPrefix().getBytes(UTF_8);
  }

  private Tenant[] sortNamedTenants(Comparator<Tenant> order) {
    return tenants.stream().skip(1).sorted(order).toArray(Tenant[]::new);
  }

  /** Returns whether the section has no entry, not even one for the default tenant. */
  public boolean isEmpty() {
    return section.isEmpty();
  }

  /** Returns the entries, in the order of their names. */
  public Map<String, TenantConfig> getSection() {
    return section;
  }

  /** Returns the default tenant, and then the others in the order of their names. */
  public List<Tenant> listTenants() {
    return tenants;
  }

  /** Returns the prefixes in ascending order. */
  public List<String> listPrefixes() {
    return prefixes;
  }

  public Tenant getDefaultTenant() {
    return tenants.get(0);
  }

  public Optional<Tenant> findByName(String name) {
    return Optional.ofNullable(tenantsByName.get(name));
  }

  /** Returns the tenant that owns {@code match}, which must be in NFC. */
  public Tenant getOwner(String match) {
    for (int low = 0, high = inUtf16Order.length - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      String prefix = inUtf16Order[middle].matchPrefix();
      if (match.startsWith(prefix)) {
        return inUtf16Order[middle];
      } else if (prefix.compareTo(match) < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return getDefaultTenant();
  }

  /**
   * Returns the one of {@code prefixes}, a part of {@link #listPrefixes}, that starts {@code
   * match}, or "".
   */
  public static String findPrefix(List<String> prefixes, String match) {
    int index = Collections.binarySearch(prefixes, match);
    int floorIndex = index >= 0 ? index : -index - 2;
    return floorIndex >= 0 && match.startsWith(prefixes.get(floorIndex))
        ? prefixes.get(floorIndex)
        : "";
  }

  /** Like {@link #getOwner(String)}, for the UTF-8 bytes of a match. */
  public Tenant getOwner(byte[] bytes, int offset, int length) {
    int index = findPrefix(utf8Prefixes, bytes, offset, length);
    return index < 0 ? getDefaultTenant() : inUtf8Order[index];
  }

  /** Returns the index of the one of {@code sortedPrefixes} that starts the name, or -1. */
  static int findPrefix(byte[][] sortedPrefixes, byte[] bytes, int offset, int length) {
    for (int low = 0, high = sortedPrefixes.length - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = comparePrefix(sortedPrefixes[middle], bytes, offset, length);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  /** Returns 0 if the name starts with {@code prefix}, and otherwise their order. */
  static int comparePrefix(byte[] prefix, byte[] bytes, int offset, int length) {
    return Arrays.compareUnsigned(
        prefix, 0, prefix.length, bytes, offset, offset + Math.min(length, prefix.length));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Tenants that && section.equals(that.section);
  }

  @Override
  public int hashCode() {
    return section.hashCode();
  }

  @Override
  public String toString() {
    return section.toString();
  }
}
