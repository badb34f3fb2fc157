package dev.headstart.broker.http;

import dev.headstart.core.config.TenantScope;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An authorized request whose body has been received and decompressed. */
public final class ApiRequest {
  private static final Pattern ZERO_QUALITY = Pattern.compile("\\s*[qQ]=0(\\.0*)?\\s*");
  private static final int MAX_DIGITS = 19;

  private final Map<String, String> pathParameters;
  private final Map<String, List<String>> queryParameters;
  private final HttpHeaders headers;
  private final byte[] body;
  private final @Nullable SocketAddress remoteAddress;
  private IntConsumer memoryReserver = byteCount -> {};
  private @Nullable TenantScope tenantScope;

  public ApiRequest(
      Map<String, String> pathParameters,
      Map<String, List<String>> queryParameters,
      HttpHeaders headers,
      byte[] body,
      @Nullable SocketAddress remoteAddress) {
    this.remoteAddress = remoteAddress;
    this.pathParameters = pathParameters;
    this.queryParameters = queryParameters;
    this.headers = headers;
    this.body = body;
  }

  /** Parses the value of the parameter {@code name} as 0 to 2^63 - 1; anything else gets 400. */
  public static long parseWholeNumber(String name, String text) {
    if (!hasOnlyDigits(text) || Long.parseUnsignedLong(text) < 0) {
      throw new ApiException(
          400,
          name + " must be an integer from 0 to " + Long.MAX_VALUE + ", found \"" + text + "\"");
    }
    return Long.parseLong(text);
  }

  private static boolean hasOnlyDigits(String text) {
    boolean isValid = !text.isEmpty() && text.length() <= MAX_DIGITS;
    for (int index = 0; isValid && index < text.length(); index++) {
      isValid = text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }
    return isValid;
  }

  /** Returns {@code value}, the body's field {@code name}; an absent field gets 400. */
  public static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new ApiException(400, "field \"" + name + "\" is required");
    }
    return value;
  }

  /** Returns a name for the sender's address and token, from which the token cannot be derived. */
  public String identifyClient() {
    String host = remoteAddress instanceof InetSocketAddress socket ? socket.getHostString() : "";
    return host + " " + Objects.hashCode(headers.get(HttpHeaderNames.AUTHORIZATION));
  }

  /** Returns the percent-decoded segment that matched {@code {name}} in the route's template. */
  public String getPathParameter(String name) {
    String value = pathParameters.get(name);
    if (value == null) {
      throw new IllegalArgumentException("the route has no path parameter " + name);
    }
    return value;
  }

  /** Returns the query parameter; a parameter that is given twice gets 400. */
  public Optional<String> getQueryParameter(String name) {
    List<String> values = queryParameters.getOrDefault(name, List.of());
    if (values.size() > 1) {
      throw new ApiException(400, "query parameter \"" + name + "\" is given more than once");
    }
    return values.isEmpty() ? Optional.empty() : Optional.of(values.get(0));
  }

  /** Returns the query parameter as a number from 0 to 2^63 - 1; anything else gets 400. */
  public long getWholeNumber(String name, long defaultValue) {
    return getQueryParameter(name).map(text -> parseWholeNumber(name, text)).orElse(defaultValue);
  }

  public boolean getFlag(String name, boolean defaultValue) {
    String text = getQueryParameter(name).orElse(String.valueOf(defaultValue));
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default ->
          throw new ApiException(400, name + " must be true or false, found \"" + text + "\"");
    };
  }

  /** Returns whether a header such as {@code Accept} lists {@code value} with a quality above 0. */
  public boolean isAccepted(String header, String value) {
    return isAccepted(headers, header, value);
  }

  static boolean isAccepted(HttpHeaders headers, String header, String value) {
    return Arrays.stream(headers.get(header, "").split(",", -1))
        .map(entry -> entry.split(";", 2))
        .anyMatch(
            parts ->
                parts[0].strip().equalsIgnoreCase(value)
                    && (parts.length == 1 || !ZERO_QUALITY.matcher(parts[1]).matches()));
  }

  public List<String> listHeaderValues(String name) {
    return headers.getAll(name);
  }

  public Optional<String> getHeader(String name) {
    return Optional.ofNullable(headers.get(name));
  }

  /** Returns the {@code Content-Type} in lower case and without parameters, or an empty string. */
  public String getMediaType() {
    String type = headers.get(HttpHeaderNames.CONTENT_TYPE, "");
    int end = type.indexOf(';');
    return (end < 0 ? type : type.substring(0, end)).strip().toLowerCase(Locale.ROOT);
  }

  /**
   * Counts memory that the handler holds until its answer against {@code
   * limits.max_in_flight_size}. Call it only before the handler returns, and let its exception
   * pass, which leads to {@link RouteHandler#refuseBody}.
   */
  public void reserveMemory(int byteCount) {
    memoryReserver.accept(byteCount);
  }

  void setMemoryReserver(IntConsumer reserver) {
    memoryReserver = reserver;
  }

  /** Returns the body without copying it. */
  public byte[] getBody() {
    return body;
  }

  /** Binds the snake_case JSON body to {@code type}; a body that does not fit gets 400. */
  public <T> T parseJsonBody(Class<T> type) {
    return JsonBodies.parseBody(body, type);
  }

  /** Must be called before the handler gets this request. Returns this request. */
  ApiRequest confineTo(@Nullable TenantScope scope) {
    tenantScope = scope;
    return this;
  }

  /** Returns the matches that this request may use, if its token is a tenant's. */
  public Optional<TenantScope> findTenantScope() {
    return Optional.ofNullable(tenantScope);
  }

  /** Returns the name of the token's tenant, or null if it has none. */
  public @Nullable String getTenantName() {
    return tenantScope == null ? null : tenantScope.getTenantName();
  }

  /**
   * Throws 403 if the token is a tenant's, and one of {@code matches} is not that tenant's.
   *
   * @param findLineNumbers returns the lines of the body whose match a predicate accepts
   */
  public void requireMatches(
      Collection<String> matches, Function<Predicate<String>, List<Integer>> findLineNumbers) {
    TenantScope scope = tenantScope;
    if (scope != null && !matches.stream().allMatch(scope::includesMatch)) {
      throw createMatchError(scope, findLineNumbers.apply(match -> !scope.includesMatch(match)));
    }
  }

  /** The error is the same whoever owns {@code match}, and whether or not it exists. */
  static ApiException createMatchError(TenantScope scope, List<Integer> lineNumbers) {
    String prefix = scope.getMatchPrefix();
    String detail =
        (prefix.isEmpty()
                ? "a match does not belong to"
                : "a match does not start with \"" + prefix + "\", the prefix of")
            + " this token's tenant, "
            + scope.getTenantName();
    return new ApiException(
        detail,
        ApiResponse.ofProblem(
            403, detail, lineNumbers.isEmpty() ? Map.of() : Map.of("lines", lineNumbers)));
  }
}
