package dev.headstart.broker.output;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.ApiRequest;
import dev.headstart.core.config.TenantScope;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.OffsetStripe;
import dev.headstart.core.record.ScoredCursor;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code match}, {@code player} and {@code stripe} parameters.
 *
 * @param match in NFC; absent to select every match
 * @param player likewise
 * @param scope null unless the token is a tenant's, which selects only that tenant's matches
 */
record RecordFilter(
    Utf8Slice match, Utf8Slice player, OffsetStripe stripe, @Nullable TenantScope scope) {
  private static final Pattern STRIPE = Pattern.compile("([0-9]{1,2})/([0-9]{1,2})");

  static RecordFilter parse(ApiRequest request) {
    return new RecordFilter(
        Utf8Slice.of(request.getQueryParameter("match").map(Identifiers::normalize).orElse(null)),
        Utf8Slice.of(request.getQueryParameter("player").map(Identifiers::normalize).orElse(null)),
        parseStripe(request),
        request.findTenantScope().orElse(null));
  }

  private static OffsetStripe parseStripe(ApiRequest request) {
    String stripe = request.getQueryParameter("stripe").orElse("0/1");
    Matcher parts = STRIPE.matcher(stripe);
    if (!parts.matches()) {
      throw new ApiException(400, "stripe must be INDEX/COUNT, found \"" + stripe + "\"");
    }
    long size =
        request
            .getQueryParameter("stripe_size")
            .map(text -> ApiRequest.parseWholeNumber("stripe_size", text))
            .orElse((long) OffsetStripe.DEFAULT_SIZE);
    try {
      return new OffsetStripe(
          Integer.parseInt(parts.group(1)),
          Integer.parseInt(parts.group(2)),
          (int) Math.min(size, Integer.MAX_VALUE));
    } catch (IllegalArgumentException e) {
      throw new ApiException(400, String.valueOf(e.getMessage()));
    }
  }

  boolean selectsKeys() {
    return match.isPresent() || player.isPresent() || scope != null;
  }

  boolean permitsMatch(String name) {
    return scope == null || scope.includesMatch(name);
  }

  boolean acceptsMatch(Utf8Slice stored) {
    return (!match.isPresent() || isRequested(match, stored))
        && (scope == null || scope.includesMatch(stored));
  }

  boolean acceptsRecord(ScoredCursor record) {
    return stripe.findNextOffset(record.getOffset()) == record.getOffset()
        && acceptsMatch(record.getMessage().getMatch())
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
