package dev.headstart.report;

import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.history.HistoryNote;
import dev.headstart.core.history.HistorySource;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Measures each tenant's usage in a time range of any length, from a cluster's history. */
public final class RangeUsage {
  /** Bounds the memory. The usage of adjacent parts adds up; see {@link TenantLedger}. */
  private static final long PART_MS = Duration.ofHours(3).toMillis();

  /** A broker notes every second, but its first note can follow the first messages. */
  private static final long FIRST_NOTE_MARGIN_MS = 60_000;

  /**
   * One line of {@code GET /v1/usage}.
   *
   * @param toMs earlier than requested if later messages are still unscored
   */
  public record TenantUsage(
      String tenant, long accepted, long refused, double coreSeconds, long fromMs, long toMs) {}

  record Part(long endMs, List<TenantResult> results) {}

  private RangeUsage() {}

  /** Covers the whole seconds from {@code fromMs} to {@code toMs}, as a report does. */
  public static List<TenantUsage> measureUsage(HistorySource source, long fromMs, long toMs)
      throws IOException {
    TenantSettings tenants = source.readTenants();
    long startMs = fromMs / 1000 * 1000;
    long endMs =
        Math.max(startMs, (Math.min(toMs, source.readStatus().timeMs()) + 999) / 1000 * 1000);
    long firstNoteMs =
        source.readNotes(0, Long.MAX_VALUE, 0).notes().stream()
            .mapToLong(HistoryNote::timeMs)
            .min()
            .orElse(endMs);
    List<TenantResult> results = new ArrayList<>();
    long partStartMs = Math.max(startMs, (firstNoteMs - FIRST_NOTE_MARGIN_MS) / 1000 * 1000);
    while (partStartMs < endMs) {
      long partEndMs = Math.min(endMs, partStartMs + PART_MS);
      Part part = RangeReport.measureUsage(source, partStartMs, partEndMs, tenants);
      results.addAll(part.results());
      if (part.endMs() < partEndMs) {
        endMs = part.endMs();
      }
      partStartMs = partEndMs;
    }
    Map<String, TenantUsage> usagesByTenant = new LinkedHashMap<>();
    for (Tenant tenant : tenants.current().listTenants()) {
      usagesByTenant.put(tenant.name(), new TenantUsage(tenant.name(), 0, 0, 0, startMs, endMs));
    }
    for (TenantResult result : results) {
      TenantUsage sum =
          usagesByTenant.getOrDefault(
              result.tenant(), new TenantUsage(result.tenant(), 0, 0, 0, startMs, endMs));
      usagesByTenant.put(
          result.tenant(),
          new TenantUsage(
              result.tenant(),
              sum.accepted() + result.accepted(),
              sum.refused() + result.refused(),
              sum.coreSeconds() + result.coreSeconds(),
              startMs,
              endMs));
    }
    return List.copyOf(usagesByTenant.values());
  }
}
