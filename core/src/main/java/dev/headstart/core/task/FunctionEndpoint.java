package dev.headstart.core.task;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.FunctionsConfig;
import dev.headstart.core.config.SecurityConfig;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** How one kind of provider is called over HTTP. Thread-safe. */
public interface FunctionEndpoint {
  /** Creates the endpoint of one {@code functions.kind}. {@code ServiceLoader} finds it. */
  interface Factory {
    FunctionsConfig.Kind getKind();

    /** Throws {@code InvalidInputException} if the settings cannot reach a function. */
    FunctionEndpoint createEndpoint(FunctionsConfig config, SecurityConfig security);
  }

  /** Returns the authenticated request. It may block to renew credentials. */
  HttpRequest.Builder createRequest(byte[] payload);

  /** Returns the function's payload in a response with status 200. */
  byte[] extractPayload(HttpResponse<byte[]> response) throws IOException;

  /**
   * Parses the URL in the setting {@code key}. Texts and secrets cross a network without TLS only
   * if {@code security.trusted_network} is set.
   */
  static URI parseUrl(String key, String text, SecurityConfig security) {
    URI url;
    try {
      url = new URI(text);
    } catch (URISyntaxException e) {
      throw new InvalidInputException(key + " is not a URL: " + e.getMessage(), e);
    }
    if (url.getHost() == null || url.getPort() > 65_535 || !text.matches("https?://.*")) {
      throw new InvalidInputException(
          key + " must be a URL such as https://score.example.com, found '" + text + "'");
    }
    if (url.getScheme().equals("http") && !isLoopback(url) && !security.trustedNetwork()) {
      throw new InvalidInputException(
          key + " must use https, unless security.trusted_network is set, found '" + text + "'");
    }
    return url;
  }

  static boolean isLoopback(URI url) {
    return url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]");
  }
}
