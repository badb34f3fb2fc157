package dev.headstart.broker.http;

import java.util.List;

/**
 * One registered operation.
 *
 * @param pathTemplate a path in which a whole segment may be a {@code {parameter}}
 * @param queryParameterNames any other parameter gets 400
 * @param acceptsTenants whether a tenant's token may call it; see {@link HttpRouter#addTenantRoute}
 */
public record Route(
    String method,
    String pathTemplate,
    List<String> queryParameterNames,
    AccessRole role,
    boolean acceptsTenants,
    RouteHandler handler) {}
