package dev.headstart.replication.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.ServerFactory;

/** Plugs this project's transport into Ratis, which instantiates this class by name. */
final class RatisRpcType implements RpcType {
  private static final String FACTORY_KEY = "headstart.factory";

  static Parameters createParameters(ServerFactory factory) {
    Parameters parameters = new Parameters();
    parameters.put(FACTORY_KEY, factory, ServerFactory.class);
    return parameters;
  }

  @Override
  public String name() {
    return RatisRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(FACTORY_KEY, ServerFactory.class);
  }
}
