package dev.headstart.core.net;

import io.netty.channel.group.ChannelGroup;

/** A listening socket. Closing it also closes the connections that it accepted. */
public final class Listener implements AutoCloseable {
  private final int port;
  private final ChannelGroup channels;

  Listener(int port, ChannelGroup channels) {
    this.port = port;
    this.channels = channels;
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() {
    var unused = channels.close().awaitUninterruptibly();
  }
}
