package io.tenure.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.bench.check.Json;
import io.tenure.bench.check.WrongAnswer;
import java.net.URI;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** One HTTP/1.1 connection, with at most one call on it. */
final class HttpConnection implements Link.Listener {
  final URI edge;

  private final Lane lane;
  private final HttpPool pool;
  private Link link;
  private Call call;
  private boolean keepsPathOpen;

  HttpConnection(Lane lane, HttpPool pool) {
    this.lane = lane;
    this.pool = pool;
    this.edge = pool.edge();
  }

  void open(Call first, boolean keepsPathOpen) {
    this.call = first;
    first.stage = Call.Stage.CONNECTING;
    this.keepsPathOpen = keepsPathOpen;
    this.link = Link.open(lane, edge, this);
  }

  @Override
  public void connected() {
    if (keepsPathOpen) {
      link.keepPathOpen();
    }
    if (call.done) {
      call = null;
      pool.free(this);
    } else {
      send(call);
    }
  }

  void close() {
    link.close();
  }

  void send(Call next) {
    call = next;
    call.connection = link;
    call.stage = Call.Stage.SENT;
    link.write(lane.encoder().httpRequest(call, edge.getAuthority(), lane.scratch().out()));
  }

  @Override
  public int read(byte[] bytes, int length) {
    ResponseHead head;
    try {
      head = ResponseHead.parse(bytes, length);
    } catch (NumberFormatException e) {
      if (call != null) {
        lane.wrong(call, e.getMessage());
      }
      throw e;
    }
    if (head == null || head.bodyLength > length - head.bodyAt) {
      return 0;
    } else if (call == null || head.bodyAt + head.bodyLength != length) {
      throw new IllegalArgumentException("a response without a request, or without its length");
    }
    Call answered = call;
    answered.connection = null;
    call = null;
    if (head.isLast) {
      close();
    } else {
      pool.free(this);
    }
    try {
      settle(answered, head, bytes);
    } catch (WrongAnswer | JacksonException e) {
      lane.wrong(answered, e.getMessage());
    }
    return length;
  }

  private void settle(Call answered, ResponseHead head, byte[] bytes) {
    switch (head.status) {
      case 200 -> {
        answered.answeredBy = head.owner;
        for (Outage outage : lane.plan().outages()) {
          outage.noteOwner(answered.request.object(), head.owner, lane.nowNanos());
        }
        try (JsonParser json = Json.open(bytes, head.bodyAt, head.bodyLength)) {
          lane.answered(answered, json, head.epoch);
        }
      }
      case 429, 502, 503, 504 -> {
        String refusal = describe(head, bytes);
        lane.troubled(refusal);
        lane.retry(answered, head.retryAfterSeconds * 1000, refusal);
      }
      default -> throw new WrongAnswer(describe(head, bytes));
    }
  }

  private static String describe(ResponseHead head, byte[] bytes) {
    return head.status + " " + new String(bytes, head.bodyAt, head.bodyLength, UTF_8);
  }

  @Override
  public void closed(Throwable refusal) {
    if (lane.loop().isShuttingDown()) {
      return;
    }
    if (refusal != null) {
      lane.troubled(edge + ": " + refusal);
      lane.pools().balancer.refusedBy(edge);
    }
    pool.closed(this);
    if (call != null) {
      call.connection = null;
      lane.retry(call, 0, refusal == null ? "its connection closed" : "no connection was made");
    }
  }
}
