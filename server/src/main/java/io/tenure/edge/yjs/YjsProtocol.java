package io.tenure.edge.yjs;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.tenure.edge.http.Flusher;
import io.tenure.edge.http.HttpConnection;
import io.tenure.edge.http.Refusal;
import io.tenure.edge.http.Socket;
import io.tenure.edge.http.SocketProtocol;
import io.tenure.edge.metering.Holdings;
import io.tenure.yjs.Yjs;

/** Serves {@code /yjs/{room}} for the connections of one loop. */
public final class YjsProtocol implements SocketProtocol {
  private static final String PREFIX = "/yjs/";

  private final YjsLoadQueue loads;

  public YjsProtocol(EventLoop loop, Holdings holdings) {
    this.loads = new YjsLoadQueue(loop, holdings);
  }

  @Override
  public boolean serves(String uri) {
    return uri.startsWith(PREFIX);
  }

  @Override
  public Target targetOf(String uri) {
    YjsTarget target = YjsTarget.of(uri.substring(PREFIX.length()));
    return new Target(Yjs.TYPE, target.room(), target.query());
  }

  @Override
  public Socket newSocket(FullHttpRequest request, HttpConnection client, Flusher flusher)
      throws Refusal {
    return new YjsSocket(request, client, flusher, loads);
  }

  @Override
  public void refuse(FullHttpRequest request, Target target, Refusal refusal, HttpConnection client)
      throws Refusal {
    YjsRefusal.answer(request, target, refusal, client);
  }
}
