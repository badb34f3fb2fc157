package dev.headstart.broker.shard.leader;

import dev.headstart.broker.shard.state.KeyTable;
import dev.headstart.core.config.Tenants;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys and matches of each tenant on one shard. Without prefixes, every count is 0. Not
 * thread-safe.
 */
final class TenantKeyCounts {
  private static final Counts ZERO = new Counts(0, 0);

  record Counts(int keyCount, int matchCount) {}

  private final List<String> prefixes;
  private final Map<String, Counts> countsByPrefix = new HashMap<>();

  TenantKeyCounts(List<String> prefixes) {
    this.prefixes = prefixes;
  }

  static TenantKeyCounts countTable(KeyTable table, List<String> prefixes) {
    TenantKeyCounts counts = new TenantKeyCounts(prefixes);
    table.listMatches().forEach(match -> counts.addCounts(match, table.countKeys(match), 1));
    return counts;
  }

  TenantKeyCounts createCopy() {
    TenantKeyCounts copy = new TenantKeyCounts(prefixes);
    copy.countsByPrefix.putAll(countsByPrefix);
    return copy;
  }

  List<String> getPrefixes() {
    return prefixes;
  }

  /** Returns the counts of the tenant that owns {@code match}. */
  Counts getCounts(String match) {
    return countsByPrefix.getOrDefault(Tenants.findPrefix(prefixes, match), ZERO);
  }

  void addCounts(String match, int keyCount, int matchCount) {
    if (!prefixes.isEmpty()) {
      Counts counts = getCounts(match);
      countsByPrefix.put(
          Tenants.findPrefix(prefixes, match),
          new Counts(counts.keyCount() + keyCount, counts.matchCount() + matchCount));
    }
  }
}
