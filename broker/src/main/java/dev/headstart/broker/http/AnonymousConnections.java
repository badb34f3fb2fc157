package dev.headstart.broker.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The connections that have sent no authorized request, oldest first. They count for no tenant, so
 * at {@code limits.max_connections} they make room for new ones. Thread-safe.
 */
final class AnonymousConnections {
  private final Set<Channel> channels = new LinkedHashSet<>();

  void addConnection(Channel channel) {
    synchronized (this) {
      channels.add(channel);
    }
    channel.closeFuture().addListener(closed -> removeConnection(channel));
  }

  synchronized void removeConnection(Channel channel) {
    channels.remove(channel);
  }

  /** Returns false if there is none. */
  boolean closeOldestConnection() {
    Channel oldest;
    synchronized (this) {
      Iterator<Channel> iterator = channels.iterator();
      if (!iterator.hasNext()) {
        return false;
      }
      oldest = iterator.next();
      iterator.remove();
    }
    oldest.close().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    return true;
  }
}
