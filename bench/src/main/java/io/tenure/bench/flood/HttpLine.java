package io.tenure.bench.flood;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.tenure.bench.check.WrongAnswer;
import io.tenure.bench.drive.Credentials;
import io.tenure.bench.drive.Transport;
import java.net.URI;
import java.util.List;

/** HTTP/1.1, with one write at a time. */
final class HttpLine extends Line {
  private final URI edge;
  private Write unanswered;

  HttpLine(Crowd crowd, Pool pool, URI edge) {
    super(crowd, pool);
    this.edge = edge;
  }

  @Override
  Channel connect(Receiver receiver) {
    return Transport.connect(
            crowd.loop,
            edge,
            new HttpResponseDecoder(),
            new HttpObjectAggregator(1 << 16),
            receiver)
        .addListener(
            connected -> {
              if (connected.isSuccess()) {
                crowd.loop.execute(() -> becomeReady(1));
              }
            })
        .channel();
  }

  @Override
  void send(Write write) {
    unanswered = write;
    String body = write.target.arguments;
    String start = "POST /v1/objects/" + write.target.path + "/add HTTP/1.1\r\n";
    String headers =
        "Host: "
            + edge.getAuthority()
            + Credentials.current().headerLine()
            + "\r\nIdempotency-Key: "
            + write.key;
    channel.writeAndFlush(
        ascii(start + headers + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body));
  }

  @Override
  void receive(Object message) {
    if (unanswered == null) {
      throw new WrongAnswer("a response to no request: " + message);
    }
    FullHttpResponse response = (FullHttpResponse) message;
    Answer answer = Answer.ofResponse(response.status().code(), response.content());
    Write write = unanswered;
    unanswered = null;
    crowd.answered(write, answer, this);
  }

  @Override
  List<Write> takeUnanswered() {
    List<Write> writes = unanswered == null ? List.of() : List.of(unanswered);
    unanswered = null;
    return writes;
  }
}
