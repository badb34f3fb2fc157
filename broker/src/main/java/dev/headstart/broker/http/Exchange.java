package dev.headstart.broker.http;

import dev.headstart.broker.http.HttpRouter.RouteMatch;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A routed and authorized request whose body is being received or handled. */
record Exchange(
    RouteMatch match,
    Map<String, List<String>> queryParameters,
    HttpHeaders headers,
    RequestBody body,
    AccessControl.Access access) {

  CompletableFuture<ApiResponse> callHandler(SocketAddress remoteAddress) {
    ApiRequest request =
        new ApiRequest(
            match.pathParameters(), queryParameters, headers, body.takeBytes(), remoteAddress);
    request.setMemoryReserver(body::reserveExpansion);

    CompletableFuture<ApiResponse> response =
        match.route().handler().handleRequest(request.confineTo(access.scope()));
    return access.scope() == null
        ? response
        : response.exceptionally(FailureResponses::toTenantResponse);
  }
}
