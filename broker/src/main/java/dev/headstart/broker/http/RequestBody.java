package dev.headstart.broker.http;

import dev.headstart.core.control.Refusal;
import dev.headstart.core.io.GzipStreams;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Collects and decompresses one request body. Memory is reserved in the {@link InFlightBudget}
 * before it is allocated, and stays reserved until {@link #releaseBudget}, because the handler
 * holds the parsed messages until it answers. It is reserved as the bytes arrive, so a
 * Content-Length alone takes none. Confined to the connection's event loop.
 */
final class RequestBody {
  /** Bodies up to this size bypass the budget, so message load never refuses a match event. */
  private static final int UNMETERED_BYTES = 4096;

  /** Larger bodies leave part of the budget free, so a few stalled uploads cannot take it all. */
  private static final int SMALL_BODY_BYTES = 256 << 10;

  /** An upload counts as stalled for as long as it takes to send this much. */
  private static final int PROGRESS_BYTES = 64 << 10;

  private static final int GROWTH_FACTOR = 4;

  private static final Refusal BUDGET_REFUSAL = Refusal.ofCapacity(Refusal.Resource.BROKERS, 250);
  private static final byte[] EMPTY = new byte[0];

  private enum Encoding {
    IDENTITY,
    GZIP,
    ZSTD
  }

  private final InFlightBudget budget;
  private final int maxBytes;
  private final Function<ApiResponse, CompletableFuture<ApiResponse>> refusalHandler;
  private final Encoding encoding;
  private byte[] bytes = EMPTY;
  private int length;
  private int expandedBytes;
  private final long declaredBytes;
  private final InFlightBudget.Lease lease;

  /** Throws if the headers already show that the body cannot be accepted. */
  RequestBody(
      HttpRequest request,
      InFlightBudget budget,
      int maxBytes,
      Function<ApiResponse, CompletableFuture<ApiResponse>> refusalHandler,
      InFlightBudget.Lease lease) {
    this.budget = budget;
    this.lease = lease;
    this.maxBytes = maxBytes;
    this.refusalHandler = refusalHandler;
    encoding = parseEncoding(request);
    declaredBytes = HttpUtil.getContentLength(request, (long) maxBytes);
    requireAllowedSize(declaredBytes);
  }

  void appendContent(ByteBuf content) {
    int byteCount = content.readableBytes();
    long requiredBytes = (long) length + byteCount;
    if (requiredBytes / PROGRESS_BYTES > length / PROGRESS_BYTES) {
      lease.stopWaiting();
    }
    ensureCapacity(requiredBytes, Math.min(declaredBytes, GROWTH_FACTOR * requiredBytes));
    lease.startWaiting();
    content.readBytes(bytes, length, byteCount);
    length += byteCount;
  }

  /** Returns the decompressed body and drops the reference to it. */
  byte[] takeBytes() {
    lease.stopWaiting();
    // A client that always sends the header cancels a batch with an empty body.
    if (encoding != Encoding.IDENTITY && length > 0) {
      decompressBytes();
    }
    byte[] body = length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    lease.releaseBytes(countMeteredBytes(bytes.length) - countMeteredBytes(length));
    bytes = EMPTY;
    return body;
  }

  /** Adds what the handler decompresses from the body to the reservation, or refuses the body. */
  void reserveExpansion(int byteCount) {
    reserveGrowth(expandedBytes, expandedBytes + byteCount);
    expandedBytes += byteCount;
  }

  void releaseBudget() {
    bytes = EMPTY;
    lease.releaseAllBytes();
  }

  private void decompressBytes() {
    byte[] compressed = bytes;
    int compressedBytes = length;
    bytes = EMPTY;
    length = 0;
    try {
      if (encoding == Encoding.GZIP) {
        decompressGzip(compressed, compressedBytes);
      } else {
        decompressZstd(new ZstdBody(compressed, compressedBytes), compressedBytes);
      }
    } catch (IOException e) {
      String name = encoding.name().toLowerCase(Locale.ROOT);
      throw new ApiException(
          400,
          "Content-Encoding is %s, but the body is truncated, damaged or not all %s data"
              .formatted(name, name));
    }
  }

  private void decompressGzip(byte[] compressed, int compressedBytes) throws IOException {
    ensureCapacity(compressedBytes, (long) GROWTH_FACTOR * compressedBytes);
    try (InputStream input =
        GzipStreams.openDecompressor(new ByteArrayInputStream(compressed, 0, compressedBytes))) {
      for (int next = input.read(); next >= 0; next = input.read()) {
        ensureCapacity(length + 1L, 2L * bytes.length);
        bytes[length++] = (byte) next;
        length += input.readNBytes(bytes, length, bytes.length - length);
      }
    }
  }

  private void decompressZstd(ZstdBody body, int compressedBytes) throws IOException {
    long declaredContentBytes = body.getMinContentBytes();
    ensureCapacity(
        declaredContentBytes > 0 ? declaredContentBytes : compressedBytes,
        declaredContentBytes > 0 ? 0 : (long) GROWTH_FACTOR * compressedBytes);
    OptionalInt contentBytes = body.decompressInto(bytes);
    while (contentBytes.isEmpty()) {
      ensureCapacity(bytes.length + 1L, (long) GROWTH_FACTOR * bytes.length);
      contentBytes = body.decompressInto(bytes);
    }
    length = contentBytes.getAsInt();
  }

  private void requireAllowedSize(long requiredBytes) {
    if (requiredBytes > maxBytes) {
      throw ApiException.ofOversizedBody(maxBytes);
    }
  }

  private void ensureCapacity(long requiredBytes, long preferredBytes) {
    if (requiredBytes <= bytes.length) {
      return;
    }
    requireAllowedSize(requiredBytes);
    int capacity =
        (int) Math.min(getMaxCapacity(requiredBytes), Math.max(requiredBytes, preferredBytes));
    reserveGrowth(bytes.length, capacity);
    bytes = Arrays.copyOf(bytes, capacity);
  }

  private void reserveGrowth(int previousCapacity, int capacity) {
    long addedBytes = countMeteredBytes(capacity) - countMeteredBytes(previousCapacity);
    if (addedBytes > 0
        && !lease.tryReserveBytes(
            addedBytes, capacity > SMALL_BODY_BYTES ? getHeadroomBytes() : 0)) {
      String detail = "the request bodies in flight on this broker reach limits.max_in_flight_size";
      throw new BodyRefusedException(
          refusalHandler.apply(ApiException.ofRefusal(BUDGET_REFUSAL, detail).getResponse()));
    }
  }

  /** Spare capacity must not subject a body to the rules for larger ones. */
  private int getMaxCapacity(long requiredBytes) {
    if (requiredBytes > SMALL_BODY_BYTES) {
      return maxBytes;
    }
    return Math.min(maxBytes, requiredBytes > UNMETERED_BYTES ? SMALL_BODY_BYTES : UNMETERED_BYTES);
  }

  /** The largest body must still fit, both compressed and decompressed. */
  private long getHeadroomBytes() {
    return Math.min(budget.getLimitBytes() / 8, budget.getLimitBytes() - 2L * maxBytes);
  }

  private static long countMeteredBytes(int capacity) {
    return capacity > UNMETERED_BYTES ? capacity : 0;
  }

  private static Encoding parseEncoding(HttpRequest request) {
    String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "");
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "", "identity" -> Encoding.IDENTITY;
      case "gzip", "x-gzip" -> Encoding.GZIP;
      case "zstd" -> Encoding.ZSTD;
      default ->
          throw new ApiException(
              400,
              "Content-Encoding \"" + encoding + "\" is not supported; use gzip, zstd or none");
    };
  }
}
