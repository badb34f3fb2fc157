package dev.headstart.broker.http;

import dev.headstart.core.config.FairShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes that a broker holds for its clients. A reservation that does not fit evicts the
 * leases whose clients have been stalled longest, so those cannot keep others out. The leases of
 * tenants also keep to {@link FairShare}. Thread-safe.
 */
public final class InFlightBudget {
  private static final Duration DEFAULT_MIN_STALL = Duration.ofSeconds(1);

  private final long limitBytes;
  private final long minStallNs;
  private final LongSupplier clockNs;

  /** The leases that wait for their clients, in order of the start of the wait. */
  private final Map<Lease, Long> waitStartNsByLease = new LinkedHashMap<>();

  private final Map<String, Long> heldBytesByTenant = new HashMap<>();

  private volatile long reservedBytes;

  /** The share of one request or response. */
  public final class Lease {
    private final Runnable evictionListener;
    private final @Nullable String tenant;
    private long heldBytes;
    private boolean isEvicted;

    /** Most requests reserve nothing, and so need not take the lock that all threads share. */
    private volatile boolean hasReserved;

    private Lease(@Nullable String tenant, Runnable evictionListener) {
      this.tenant = tenant;
      this.evictionListener = evictionListener;
    }

    /** Fails after an eviction, or unless {@code headroomBytes} of the limit remain free. */
    public boolean tryReserveBytes(long byteCount, long headroomBytes) {
      hasReserved = true;
      List<Lease> evicted;
      synchronized (InFlightBudget.this) {
        if (byteCount > 0 && exceedsShare(limitBytes - headroomBytes)) {
          return false;
        }
        long missingBytes =
            byteCount == 0 ? 0 : reservedBytes + byteCount - (limitBytes - headroomBytes);
        evicted = selectStalledLeases(missingBytes, this);
        if (isEvicted
            || evicted.stream().mapToLong(lease -> lease.heldBytes).sum() < missingBytes) {
          return false;
        }
        for (Lease lease : evicted) {
          lease.isEvicted = true;
          lease.releaseAllBytes();
        }
        addHeldBytes(byteCount);
      }
      evicted.forEach(lease -> lease.evictionListener.run());
      return true;
    }

    /** Releases at most what this lease holds. A lease that then holds nothing stops waiting. */
    public void releaseBytes(long byteCount) {
      if (!hasReserved) {
        return;
      }
      synchronized (InFlightBudget.this) {
        addHeldBytes(-Math.min(byteCount, heldBytes));
        if (heldBytes == 0) {
          stopWaiting();
        }
      }
    }

    /** A tenant's only lease is exempt, so that the largest body fits, and can evict others. */
    private boolean exceedsShare(long usableBytes) {
      long tenantBytes = tenant == null ? 0 : heldBytesByTenant.getOrDefault(tenant, 0L);
      return tenantBytes > heldBytes
          && FairShare.isExhausted(tenantBytes, reservedBytes, usableBytes);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the budget's monitor.
    private void addHeldBytes(long delta) {
      heldBytes += delta;
      reservedBytes = reservedBytes + delta;
      if (tenant != null && delta != 0) {
        heldBytesByTenant.merge(
            tenant, delta, (bytes, unused) -> bytes + delta == 0 ? null : bytes + delta);
      }
    }

    public void releaseAllBytes() {
      releaseBytes(Long.MAX_VALUE);
    }

    /** Marks the held bytes as waiting for the client. It does not restart a current wait. */
    public void startWaiting() {
      if (!hasReserved) {
        return;
      }
      synchronized (InFlightBudget.this) {
        if (heldBytes > 0) {
          waitStartNsByLease.putIfAbsent(this, clockNs.getAsLong());
        }
      }
    }

    /** Starts a new wait, because the client has made progress. */
    public void restartWaiting() {
      synchronized (InFlightBudget.this) {
        stopWaiting();
        startWaiting();
      }
    }

    public void stopWaiting() {
      if (!hasReserved) {
        return;
      }
      synchronized (InFlightBudget.this) {
        waitStartNsByLease.remove(this);
      }
    }
  }

  public InFlightBudget(long limitBytes) {
    this(limitBytes, DEFAULT_MIN_STALL, System::nanoTime);
  }

  /** A lease can be evicted once it has waited for {@code minStall}. */
  InFlightBudget(long limitBytes, Duration minStall, LongSupplier clockNs) {
    this.limitBytes = limitBytes;
    this.minStallNs = minStall.toNanos();
    this.clockNs = clockNs;
  }

  /** {@code evictionListener} runs on any thread, and must free the lease's memory promptly. */
  public Lease createLease(Runnable evictionListener) {
    return new Lease(null, evictionListener);
  }

  /** Creates a lease that counts towards the share of {@code tenant}, unless that is null. */
  public Lease createLease(@Nullable String tenant, Runnable evictionListener) {
    return new Lease(tenant, evictionListener);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes;
  }

  /** Selects among the leases that have waited longer than {@code requester}. */
  private List<Lease> selectStalledLeases(long requiredBytes, Lease requester) {
    List<Lease> selected = new ArrayList<>();
    long selectedBytes = 0;
    for (Map.Entry<Lease, Long> entry : waitStartNsByLease.entrySet()) {
      if (selectedBytes >= requiredBytes
          || entry.getKey().equals(requester)
          || clockNs.getAsLong() - entry.getValue() < minStallNs) {
        break;
      }
      selected.add(entry.getKey());
      selectedBytes += entry.getKey().heldBytes;
    }
    return selected;
  }
}
