package dev.headstart.broker.rpc;

import dev.headstart.core.net.MessageType;
import dev.headstart.core.net.TrafficClass;

/** A call between brokers, with a request of type {@code Q} and a response of type {@code R}. */
public record RpcMethod<Q, R>(
    MessageType type,
    TrafficClass trafficClass,
    PeerScope scope,
    Codec<Q> requestCodec,
    Codec<R> responseCodec) {

  /** Declares a method with the scope {@link PeerScope#LATEST_INCARNATION}. */
  public static <Q, R> RpcMethod<Q, R> of(
      int code, String name, TrafficClass trafficClass, Codec<Q> request, Codec<R> response) {
    return new RpcMethod<>(
        MessageType.fromBroker(code, name),
        trafficClass,
        PeerScope.LATEST_INCARNATION,
        request,
        response);
  }

  public static <Q, R> RpcMethod<Q, R> ofJson(
      int code, String name, TrafficClass trafficClass, Class<Q> request, Class<R> response) {
    return of(code, name, trafficClass, Codec.ofJson(request), Codec.ofJson(response));
  }

  public RpcMethod<Q, R> withScope(PeerScope newScope) {
    return new RpcMethod<>(type, trafficClass, newScope, requestCodec, responseCodec);
  }
}
