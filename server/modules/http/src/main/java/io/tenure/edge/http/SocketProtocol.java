package io.tenure.edge.http;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.tenure.edge.metering.Holdings;

/**
 * A protocol for WebSockets beside Tenure's own, with paths of its own. Its sockets are admitted
 * and seated in an object's room as any other is. Each event loop has one instance.
 */
public interface SocketProtocol {
  /** Makes the instance for one loop. */
  interface Factory {
    SocketProtocol create(EventLoop loop, Holdings holdings);
  }

  /** The object that a request asks for, and its query. All three are still percent-encoded. */
  record Target(String type, String name, String query) {}

  /** Whether the request's URI is one of this protocol's. Only then is anything else asked. */
  boolean serves(String uri);

  Target targetOf(String uri);

  Socket newSocket(FullHttpRequest request, HttpConnection client, Flusher flusher) throws Refusal;

  /** Tells the client of a refusal, or throws it again to have it answered over HTTP. */
  void refuse(FullHttpRequest request, Target target, Refusal refusal, HttpConnection client)
      throws Refusal;
}
