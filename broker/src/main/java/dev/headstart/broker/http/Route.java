package dev.headstart.broker.http;

/**
 * One registered operation.
 *
 * @param pathTemplate a path in which a whole segment may be a {@code {parameter}}
 */
public record Route(String method, String pathTemplate, AccessRole role, RouteHandler handler) {}
