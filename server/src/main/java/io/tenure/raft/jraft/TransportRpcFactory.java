package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;

/** Puts JRaft's requests on our transport. JRaft finds it through {@code META-INF/services}. */
@SPI(name = "tenure", priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("requests arrive through Replicas");
  }

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  /** The transport looks after links, so to JRaft every peer is always connected. */
  private static final class Client implements RpcClient {
    private RaftCalls calls;

    @Override
    public boolean init(RpcOptions options) {
      calls = ((Tuning) options).calls;
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint to,
        Object request,
        InvokeContext context,
        InvokeCallback done,
        long timeoutMillis) {
      calls.send(to.getIp(), (Message) request, done, timeoutMillis);
    }

    @Override
    public Object invokeSync(Endpoint to, Object request, InvokeContext context, long timeoutMillis)
        throws RemotingException {
      throw new RemotingException("JRaft blocks only to ping a peer that is not connected");
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public void shutdown() {}
  }
}
