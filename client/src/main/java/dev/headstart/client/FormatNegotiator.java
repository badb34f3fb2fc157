package dev.headstart.client;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.message.ZstdBlocks;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.HttpEntity;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses between JSON Lines and binary chunks for a client's batches (journal/binary-ingest.md).
 * Thread-safe.
 *
 * <p>Batches are binary once an acknowledgement has offered that. A rejected binary batch is sent
 * again as JSON, so that errors name the caller's own lines. If the JSON is then saved, something
 * on the way does not pass binary bodies, and the client stays with JSON.
 */
final class FormatNegotiator {
  private static final Logger LOG = LoggerFactory.getLogger(FormatNegotiator.class);
  private static final Pattern OFFER =
      Pattern.compile("shards=([1-9][0-9]{0,2}), *max_line_size=([0-9]{1,9})(,.*)?");

  /** A batch's hash does not depend on how its messages are grouped. */
  private static final Offer UNGROUPED = new Offer(1, Producer.MAX_LINE_BYTES);

  /** The values of the header {@code Headstart-Chunks}. */
  record Offer(int shardCount, int maxLineBytes) {}

  /** Sends one body until it gets an answer. */
  interface BodySender {
    Response sendBody(HttpEntity body) throws IOException;
  }

  private final boolean compressesJson;
  private volatile String offerHeader = "";
  private volatile @Nullable Offer offer;
  private volatile boolean isDisabled;

  FormatNegotiator(boolean compressesJson) {
    this.compressesJson = compressesJson;
  }

  void recordOffer(@Nullable String header) {
    if (header != null && !header.equals(offerHeader)) {
      offerHeader = header;
      Matcher values = OFFER.matcher(header);
      offer =
          values.matches() && canCompress()
              ? new Offer(Integer.parseInt(values.group(1)), Integer.parseInt(values.group(2)))
              : null;
    }
  }

  /** Returns the binary body, or null if the batch should go as JSON. */
  @Nullable HttpEntity encodeChunks(BatchPayload content) {
    Offer current = offer;
    return current == null || isDisabled ? null : content.encodeChunks(current);
  }

  HttpEntity encodeJson(BatchPayload content) throws IOException {
    return content.encodeJson(compressesJson);
  }

  /** Returns whether the JSON form of a binary batch may get a better answer than this one. */
  static boolean isFormatSuspect(Response response) {
    return response.status / 100 == 4
        && response.status != 409
        && response.status != 410
        && response.status != 429;
  }

  /** Notes that a batch was saved as JSON after its binary form got {@code rejection}. */
  void recordJsonSuccess(Response rejection) {
    // A 413 can depend on the cluster's state, which may have changed in between.
    if (isFormatSuspect(rejection) && rejection.status != 413 && !isDisabled) {
      isDisabled = true;
      LOG.warn(
          "Sending JSON from now on, which costs the brokers more CPU, because a binary batch got: {}",
          rejection.toException().getMessage());
    }
  }

  /**
   * Sends a batch that another process may have registered, in a format that this one cannot know.
   * A broker registers one body for each sequence, so trying both saves the batch at most once.
   */
  Response sendInEitherFormat(BatchPayload content, long sequence, BodySender sender)
      throws IOException {
    HttpEntity chunks = encodeChunks(content);
    if (chunks == null) {
      Response first = sender.sendBody(encodeJson(content));
      chunks =
          hasOtherBody(first, sequence) && canCompress() ? content.encodeChunks(UNGROUPED) : null;
      Response second = chunks == null ? first : sender.sendBody(chunks);
      return isFormatSuspect(second) ? first : second;
    }
    Response first = sender.sendBody(chunks);
    if (!hasOtherBody(first, sequence) && !isFormatSuspect(first)) {
      return first;
    }
    Response second = sender.sendBody(encodeJson(content));
    if (second.isSuccess()) {
      recordJsonSuccess(first);
    }
    // JSON is larger, so it alone may exceed a limit on bodies.
    return first.status == 409 && second.status == 413 ? first : second;
  }

  private static boolean hasOtherBody(Response response, long sequence) {
    return response.status == 409 && response.getField("latest_sequence").asLong(-1) == sequence;
  }

  private static boolean canCompress() {
    try {
      ZstdBlocks.loadLibrary();
      return true;
    } catch (InvalidInputException e) {
      LOG.warn("Sending batches as JSON: {}", e.getMessage());
      return false;
    }
  }
}
