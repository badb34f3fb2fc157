package dev.headstart.broker.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.codec.Sha256;
import dev.headstart.core.config.Tenant;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The ids under which requests without a producer pass through the shards' commands
 * (journal/plain-ingest.md). They start with U+0000, as none of {@link ProducerIds} does.
 *
 * <p>A request with an idempotency key has that key's id, and the sequence 0. Any other request
 * borrows a slot from its broker, whose sequence rises as a producer's does.
 */
public final class RequestIds {
  private static final char MARKER = '\0';
  private static final String KEY_PREFIX = MARKER + "k";
  private static final String SLOT_PREFIX = MARKER + "s";

  /** 120 bits, which are 20 characters of Base64. */
  private static final int DIGEST_BYTES = 15;

  private static final int TENANT_START = KEY_PREFIX.length() + DIGEST_BYTES / 3 * 4;

  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(Sha256::createDigest);

  private RequestIds() {}

  /** Stores only a digest of {@code key}, so that all rows are small and hold no user's text. */
  public static String formatKeyId(@Nullable String tenant, String key) {
    byte[] digest = Arrays.copyOf(DIGESTS.get().digest(key.getBytes(UTF_8)), DIGEST_BYTES);
    return KEY_PREFIX
        + Base64.getEncoder().encodeToString(digest)
        + (tenant == null || tenant.equals(Tenant.DEFAULT_NAME) ? "" : tenant);
  }

  /** {@code processId} must be random, because a slot's sequences start again in each process. */
  public static String formatSlotId(long processId, int slotIndex) {
    return SLOT_PREFIX
        + Long.toUnsignedString(processId, Character.MAX_RADIX)
        + '.'
        + Integer.toString(slotIndex, Character.MAX_RADIX);
  }

  public static boolean isRequest(String id) {
    return isKey(id) || isSlot(id);
  }

  public static boolean isKey(String id) {
    return id.startsWith(KEY_PREFIX) && id.length() >= TENANT_START;
  }

  public static boolean isSlot(String id) {
    return id.startsWith(SLOT_PREFIX);
  }

  public static String getTenantName(String keyId) {
    return keyId.length() == TENANT_START ? Tenant.DEFAULT_NAME : keyId.substring(TENANT_START);
  }
}
