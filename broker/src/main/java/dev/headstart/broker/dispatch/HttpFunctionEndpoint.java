package dev.headstart.broker.dispatch;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.io.UserFiles;
import dev.headstart.core.security.ReloadingValue;
import dev.headstart.core.task.FunctionEndpoint;
import dev.headstart.core.task.FunctionRequest;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/** A function behind a URL, which takes the payload as the body of a POST. */
final class HttpFunctionEndpoint implements FunctionEndpoint {
  private final URI target;
  private final Optional<Supplier<String>> secret;
  private final Optional<Supplier<String>> token;

  HttpFunctionEndpoint(FunctionsConfig config, SecurityConfig security) {
    target = FunctionEndpoint.parseUrl("functions.target", config.target().orElseThrow(), security);
    if (config.secretFile().isEmpty() && !FunctionEndpoint.isLoopback(target)) {
      throw new InvalidInputException(
          "functions.secret_file is required, because functions.target is not a loopback address");
    }
    secret = config.secretFile().map(file -> loadHeaderValue("functions.secret_file", file));
    token = config.tokenFile().map(file -> loadHeaderValue("functions.token_file", file));
  }

  @Override
  public HttpRequest.Builder createRequest(byte[] payload) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(target)
            .header("Content-Type", "application/octet-stream")
            .POST(HttpRequest.BodyPublishers.ofByteArray(payload));
    secret.ifPresent(value -> request.header(FunctionRequest.SECRET_HEADER, value.get()));
    token.ifPresent(value -> request.header("Authorization", "Bearer " + value.get()));
    return request;
  }

  @Override
  public byte[] extractPayload(HttpResponse<byte[]> response) {
    return response.body();
  }

  private static Supplier<String> loadHeaderValue(String key, Path file) {
    return ReloadingValue.load(
        key,
        file,
        () -> {
          String value = UserFiles.readText(file).strip();
          if (!value.matches("\\p{Graph}+")) {
            throw new InvalidInputException(
                key + " " + file + " must hold one word of printable ASCII characters");
          }
          return value;
        });
  }
}
