package dev.headstart.core.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.Utf8Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The matches that one tenant's tokens may use. Immutable.
 *
 * <p>The default tenant's scope excludes former prefixes too. Otherwise the removal of a tenant
 * would disclose its stored texts.
 */
public final class TenantScope {
  private final String tenantName;
  private final boolean isDefault;

  /**
   * The tenant's prefix, or for the default tenant all others. Sorted; none starts with another.
   */
  private final byte[][] prefixes;

  private TenantScope(String tenantName, boolean isDefault, List<String> prefixes) {
    this.tenantName = tenantName;
    this.isDefault = isDefault;
    List<byte[]> shortest = new ArrayList<>();
    for (byte[] prefix :
        prefixes.stream()
            .map(text -> text.getBytes(UTF_8))
            .sorted(Arrays::compareUnsigned)
            .toList()) {
      if (shortest.isEmpty()
          || Tenants.comparePrefix(shortest.get(shortest.size() - 1), prefix, 0, prefix.length)
              != 0) {
        shortest.add(prefix);
      }
    }
    this.prefixes = shortest.toArray(byte[][]::new);
  }

  public static TenantScope ofPrefix(String tenantName, String matchPrefix) {
    return new TenantScope(tenantName, false, List.of(matchPrefix));
  }

  static TenantScope ofDefault(List<String> excludedPrefixes) {
    return new TenantScope(Tenant.DEFAULT_NAME, true, excludedPrefixes);
  }

  public String getTenantName() {
    return tenantName;
  }

  /** Returns the start of every match in this scope, which is empty for the default tenant. */
  public String getMatchPrefix() {
    return isDefault ? "" : new String(prefixes[0], UTF_8);
  }

  public boolean includesMatch(String match) {
    return includesMatch(Utf8Slice.of(match));
  }

  /** {@code match} need not be in NFC, because release 0.1 stored other forms. */
  public boolean includesMatch(Utf8Slice match) {
    Utf8Slice name = Identifiers.toNormalized(match);
    return isDefault
        != (Tenants.findPrefix(prefixes, name.getBytes(), name.getOffset(), name.getLength()) >= 0);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TenantScope that
        && tenantName.equals(that.tenantName)
        && Arrays.deepEquals(prefixes, that.prefixes);
  }

  @Override
  public int hashCode() {
    return tenantName.hashCode();
  }
}
