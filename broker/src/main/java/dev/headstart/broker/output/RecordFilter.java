package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.core.config.TenantScope;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.ScoredCursor;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code match}, {@code player} and {@code stripe} parameters. Stripes divide a shard's offsets
 * into runs, so that several connections can share a shard whose output is more than one can carry.
 *
 * @param match in NFC; absent to select every match
 * @param player likewise
 * @param scope null unless the token is a tenant's, which selects only that tenant's matches
 */
record RecordFilter(
    Utf8Slice match,
    Utf8Slice player,
    int stripeIndex,
    int stripeCount,
    @Nullable TenantScope scope) {
  private static final int STRIPE_LENGTH = 1024;
  private static final int MAX_STRIPE_COUNT = 16;
  private static final Pattern STRIPE = Pattern.compile("([0-9]{1,2})/([0-9]{1,2})");

  static RecordFilter parse(ApiRequest request) {
    String stripe = request.getQueryParameter("stripe").orElse("0/1");
    Matcher parts = STRIPE.matcher(stripe);
    if (parts.matches()) {
      int index = Integer.parseInt(parts.group(1));
      int count = Integer.parseInt(parts.group(2));
      if (index < count && count <= MAX_STRIPE_COUNT) {
        return new RecordFilter(
            Utf8Slice.of(
                request.getQueryParameter("match").map(Identifiers::normalize).orElse(null)),
            Utf8Slice.of(
                request.getQueryParameter("player").map(Identifiers::normalize).orElse(null)),
            index,
            count,
            request.findTenantScope().orElse(null));
      }
    }
    throw new ApiException(
        400,
        "stripe must be INDEX/COUNT with INDEX < COUNT <= "
            + MAX_STRIPE_COUNT
            + ", found \""
            + stripe
            + "\"");
  }

  /** If true, streams do not call {@link #acceptsRecord}. */
  boolean acceptsAll() {
    return stripeCount == 1 && !selectsKeys();
  }

  boolean selectsKeys() {
    return match.isPresent() || player.isPresent() || scope != null;
  }

  boolean permitsMatch(String name) {
    return scope == null || scope.includesMatch(name);
  }

  boolean acceptsRecord(ScoredCursor record) {
    return (stripeCount == 1 || record.getOffset() / STRIPE_LENGTH % stripeCount == stripeIndex)
        && (scope == null || scope.includesMatch(record.getMessage().getMatch()))
        && (!match.isPresent() || isRequested(match, record.getMessage().getMatch()))
        && (!player.isPresent() || isRequested(player, record.getMessage().getPlayer()));
  }

  /** Release 0.1 stored keys without normalizing them. */
  private static boolean isRequested(Utf8Slice requested, Utf8Slice stored) {
    return stored.isPresent()
        && (hasEqualBytes(requested, stored)
            || hasEqualBytes(requested, Identifiers.toNormalized(stored)));
  }

  private static boolean hasEqualBytes(Utf8Slice match, Utf8Slice other) {
    return Arrays.equals(
        match.getBytes(),
        0,
        match.getLength(),
        other.getBytes(),
        other.getOffset(),
        other.getOffset() + other.getLength());
  }
}
