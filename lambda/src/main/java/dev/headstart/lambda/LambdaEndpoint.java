package dev.headstart.lambda;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.task.FunctionEndpoint;
import dev.headstart.core.task.LambdaPayloads;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/**
 * The Invoke API of AWS Lambda. The SDK only signs the request: its own client would add a second
 * connection pool, and retries that compete with the dispatcher's.
 */
final class LambdaEndpoint implements FunctionEndpoint {
  /** A name or an ARN, with an optional version or alias. */
  private static final Pattern TARGET =
      Pattern.compile(
          "(?:arn:aws[a-z-]*:lambda:(?<region>[a-z0-9-]+):\\d{12}:function:)?"
              + "[\\w-]{1,64}(?::[\\w$-]{1,128})?");

  private final AwsV4HttpSigner signer = AwsV4HttpSigner.create();
  private final AwsCredentialsProvider credentials;
  private final String region;
  private final URI url;

  /** {@code defaultRegion} applies if {@code functions.target} is no ARN. */
  LambdaEndpoint(
      FunctionsConfig config,
      SecurityConfig security,
      Optional<String> defaultRegion,
      AwsCredentialsProvider credentials) {
    this.credentials = credentials;
    String target = config.target().orElseThrow();
    Matcher parts = TARGET.matcher(target);
    if (!parts.matches()) {
      throw new InvalidInputException(
          "functions.target must be the name or ARN of a Lambda function, found '" + target + "'");
    }
    region =
        Optional.ofNullable(parts.group("region"))
            .or(() -> defaultRegion.filter(name -> !name.isBlank()))
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "functions.target must be an ARN, because AWS_REGION is not set"));
    String domain = region.startsWith("cn-") ? "amazonaws.com.cn" : "amazonaws.com";
    String endpoint = config.endpoint().orElse("https://lambda." + region + "." + domain);
    url =
        FunctionEndpoint.parseUrl(
            "functions.endpoint",
            "%s/2015-03-31/functions/%s/invocations"
                .formatted(endpoint.replaceFirst("/$", ""), URLEncoder.encode(target, UTF_8)),
            security);
  }

  @Override
  public HttpRequest.Builder createRequest(byte[] payload) {
    byte[] body = LambdaPayloads.encodePayload(payload);
    SdkHttpRequest unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.POST)
            .uri(url)
            .putHeader("Content-Type", "application/json")
            .build();
    SdkHttpRequest signed =
        signer
            .sign(
                request ->
                    request
                        .identity(credentials.resolveCredentials())
                        .request(unsigned)
                        .payload(ContentStreamProvider.fromByteArrayUnsafe(body))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "lambda")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region))
            .request();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.ofByteArray(body));
    signed.forEachHeader(
        (name, values) -> {
          // The HTTP client sets these itself, to the values that were signed.
          if (!name.equalsIgnoreCase("Host") && !name.equalsIgnoreCase("Content-Length")) {
            values.forEach(value -> request.header(name, value));
          }
        });
    return request;
  }

  /** Lambda reports a function's error with status 200, as a JSON object. */
  @Override
  public byte[] extractPayload(HttpResponse<byte[]> response) throws IOException {
    byte[] body = response.body();
    if (response.headers().firstValue("X-Amz-Function-Error").isPresent()
        || body.length == 0
        || body[0] != '"') {
      throw new IOException("the function failed: " + new String(body, UTF_8));
    }
    return LambdaPayloads.decodePayload(body);
  }
}
