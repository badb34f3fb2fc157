package dev.headstart.broker.shard;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Tenant;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a producer id: the name of the token's tenant, U+0000 and the id. The default
 * tenant and tokens without a tenant share the plain ids, which all releases have stored.
 */
public final class ProducerIds {
  private static final char SEPARATOR = '\0';

  private ProducerIds() {}

  /** Throws {@link InvalidInputException} for an id that could stand for another tenant's. */
  public static String qualifyId(@Nullable String tenant, String producer) {
    if (producer.indexOf(SEPARATOR) >= 0) {
      throw new InvalidInputException("producer must not contain U+0000");
    }
    return tenant == null || tenant.equals(Tenant.DEFAULT_NAME)
        ? producer
        : tenant + SEPARATOR + producer;
  }

  public static String getTenantName(String storedId) {
    int index = storedId.indexOf(SEPARATOR);
    return index < 0 ? Tenant.DEFAULT_NAME : storedId.substring(0, index);
  }
}
