package io.tenure.bench.drive;

import io.tenure.bench.report.Count;
import java.net.URI;
import java.util.ArrayDeque;

/**
 * One lane's connections to one edge, each with one call at a time.
 *
 * <p>Set-up opens all of them. Opened on demand, thousands would be opened in the cluster's first
 * pause, and once half the ephemeral ports are taken, each connect keeps Linux searching for 0.4
 * ms.
 */
final class HttpPool {
  private final Lane lane;
  private final URI edge;
  private final int size;
  private final ArrayDeque<HttpConnection> idle = new ArrayDeque<>();
  private final ArrayDeque<Call> waiting = new ArrayDeque<>();
  private int open;

  HttpPool(Lane lane, URI edge, int size) {
    this.lane = lane;
    this.edge = edge;
    this.size = size;
  }

  URI edge() {
    return edge;
  }

  void send(Call call) {
    if (open < size && (idle.isEmpty() || call.owner instanceof Sweep)) {
      open(call);
    } else if (!idle.isEmpty()) {
      idle.pop().send(call);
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
    Call next = nextWaiting();
    if (next != null) {
      open(next);
    }
  }

  private void open(Call first) {
    open++;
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
