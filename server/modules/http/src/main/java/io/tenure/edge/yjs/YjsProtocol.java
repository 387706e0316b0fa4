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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves {@code /yjs/{room}} and {@code /v1/yjs/{type}/{room}} for the connections of one loop. */
public final class YjsProtocol implements SocketProtocol {
  private static final String PREFIX = "/yjs/";
  private static final Pattern WITH_TYPE = Pattern.compile("/v1/yjs/([^/?]*)/?");

  private final YjsLoadQueue loads;

  public YjsProtocol(EventLoop loop, Holdings holdings) {
    this.loads = new YjsLoadQueue(loop, holdings);
  }

  @Override
  public boolean serves(String uri) {
    return uri.startsWith(PREFIX) || uri.startsWith("/v1" + PREFIX);
  }

  @Override
  public Target targetOf(String uri) {
    Matcher typed = WITH_TYPE.matcher(uri);
    boolean hasType = typed.lookingAt();
    YjsTarget target = YjsTarget.of(uri.substring(hasType ? typed.end() : PREFIX.length()));
    return new Target(hasType ? typed.group(1) : Yjs.TYPE, target.room(), target.query());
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
