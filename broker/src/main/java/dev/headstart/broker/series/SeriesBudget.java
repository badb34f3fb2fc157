package dev.headstart.broker.series;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.InFlightBudget;
import dev.headstart.broker.shard.SeriesQuery;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the open intervals and unsent rows of all series streams take.
 *
 * <p>A stream learns its size only after its status is sent, so one that does not fit is aborted.
 * Its client then retries, and gets a 503 that names the cause. Thread-safe.
 */
final class SeriesBudget {
  private static final int ROW_OVERHEAD_BYTES = 160;

  /** Enough for a live series of an ordinary match, which is therefore never refused. */
  private static final int UNMETERED_BYTES = 16 << 10;

  /** Larger streams leave a quarter of the budget free. */
  private static final int SMALL_STREAM_BYTES = 256 << 10;

  private static final long REFUSAL_DURATION_NS = TimeUnit.SECONDS.toNanos(10);

  /** The streams of all players with the same key need about the same memory. */
  private record RefusalKey(String match, long intervalSeconds) {}

  private final InFlightBudget budget;
  private final Map<RefusalKey, Long> refusalEndNsByKey = new ConcurrentHashMap<>();

  /** The share of one stream. Confined to its executor. */
  final class Share {
    private final SeriesRequest request;
    private final InFlightBudget.Lease lease;
    private long meteredBytes;

    private Share(SeriesRequest request, @Nullable String tenant, Runnable evictionListener) {
      this.request = request;
      lease = budget.createLease(tenant, evictionListener);
    }

    /** Returns whether the stream may hold {@code byteCount} in total. */
    boolean tryResize(long byteCount) {
      long addedBytes = Math.max(0, byteCount - UNMETERED_BYTES) - meteredBytes;
      if (addedBytes < 0) {
        lease.releaseBytes(-addedBytes);
      } else if (addedBytes > 0
          && !lease.tryReserveBytes(
              addedBytes, byteCount > SMALL_STREAM_BYTES ? budget.getLimitBytes() / 4 : 0)) {
        long nowNs = System.nanoTime();
        refusalEndNsByKey.values().removeIf(endNs -> endNs - nowNs <= 0);
        findRefusalKey(request)
            .ifPresent(key -> refusalEndNsByKey.put(key, nowNs + REFUSAL_DURATION_NS));
        return false;
      }
      meteredBytes += addedBytes;
      return true;
    }

    InFlightBudget.Lease getLease() {
      return lease;
    }
  }

  SeriesBudget(long limitBytes) {
    budget = new InFlightBudget(limitBytes);
  }

  static long estimateRowBytes(@Nullable String name) {
    return ROW_OVERHEAD_BYTES + (name == null ? 0 : 2L * name.length());
  }

  /** Throws 503 if a stream of all players of the same match and interval was just aborted. */
  void requireCapacity(SeriesRequest request) {
    Optional<Long> endNs = findRefusalKey(request).map(refusalEndNsByKey::get);
    if (endNs.isPresent() && endNs.get() - System.nanoTime() > 0) {
      throw ApiException.ofUnavailable(
          "the series with by=player on this broker reach limits.max_in_flight_size; retry, or use a shorter interval or one player");
    }
  }

  Share createShare(SeriesRequest request, @Nullable String tenant, Runnable evictionListener) {
    return new Share(request, tenant, evictionListener);
  }

  long getReservedBytes() {
    return budget.getReservedBytes();
  }

  private static Optional<RefusalKey> findRefusalKey(SeriesRequest request) {
    SeriesQuery query = request.query();
    return query.byPlayer() && query.player() == null
        ? Optional.of(new RefusalKey(query.match(), request.intervalSeconds()))
        : Optional.empty();
  }
}
