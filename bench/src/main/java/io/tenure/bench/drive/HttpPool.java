package io.tenure.bench.drive;

import io.tenure.bench.report.Count;
import java.net.URI;
import java.util.ArrayDeque;

/** One lane's connections to one edge. Each carries one call at a time, so the pool grows. */
final class HttpPool {
  /** How many more connections the pools of a lane may open between them. */
  static final class Allowance {
    private int left;

    Allowance(int connections) {
      left = connections;
    }
  }

  private final Lane lane;
  private final URI edge;
  private final Allowance allowance;
  private final ArrayDeque<HttpConnection> idle = new ArrayDeque<>();
  private final ArrayDeque<Call> waiting = new ArrayDeque<>();
  private int open;

  HttpPool(Lane lane, URI edge, Allowance allowance) {
    this.lane = lane;
    this.edge = edge;
    this.allowance = allowance;
  }

  URI edge() {
    return edge;
  }

  void send(Call call) {
    if (!idle.isEmpty()) {
      idle.pop().send(call);
    } else if (allowance.left > 0 || open == 0) {
      open(call);
    } else {
      lane.recorder().count(Count.QUEUED, call.dueNanos);
      waiting.add(call);
    }
  }

  void free(HttpConnection connection) {
    Call next = nextWaiting();
    if (next == null) {
      idle.push(connection);
    } else {
      connection.send(next);
    }
  }

  void closed(HttpConnection connection) {
    idle.remove(connection);
    open--;
    allowance.left++;
    Call next = nextWaiting();
    if (next != null) {
      open(next);
    }
  }

  private void open(Call first) {
    open++;
    allowance.left--;
    new HttpConnection(lane, this).open(first);
  }

  private Call nextWaiting() {
    Call next = waiting.poll();
    while (next != null && next.done) {
      next = waiting.poll();
    }
    return next;
  }
}
