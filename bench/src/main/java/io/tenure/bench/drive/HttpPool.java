package io.tenure.bench.drive;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;

/**
 * One lane's connections to one edge, each with one call at a time.
 *
 * <p>Set-up opens all of them. Opened on demand, thousands would be opened in the cluster's first
 * pause, and once half the ephemeral ports are taken, each connect keeps Linux searching for 0.4
 * ms.
 */
final class HttpPool {
  private final Lane lane;
  private final int size;
  private final ArrayDeque<HttpConnection> idle = new ArrayDeque<>();
  private final ArrayDeque<Call> waiting = new ArrayDeque<>();
  private final Set<HttpConnection> all = new HashSet<>();
  private final URI firstEdge;
  private URI edge;

  HttpPool(Lane lane, URI edge, int size) {
    this.lane = lane;
    this.firstEdge = edge;
    this.edge = edge;
    this.size = size;
  }

  URI edge() {
    return edge;
  }

  URI firstEdge() {
    return firstEdge;
  }

  boolean isBusy() {
    return idle.isEmpty() && isAllOpen();
  }

  boolean isAllOpen() {
    return all.size() == size;
  }

  /** The calls that were under way are tried again. */
  void moveTo(URI other) {
    edge = other;
    idle.clear();
    all.forEach(connection -> lane.runSoon(connection::close));
  }

  /** The calls that are under way are left to finish. */
  void moveBack() {
    edge = firstEdge;
    idle.forEach(connection -> lane.runSoon(connection::close));
    idle.clear();
  }

  void send(Call call) {
    if (!isAllOpen() && (idle.isEmpty() || call.owner instanceof Sweep)) {
      open(call);
    } else if (!idle.isEmpty()) {
      idle.pop().send(call);
    } else {
      lane.recorder().queued(call);
      call.enterQueue(lane.nowNanos());
      waiting.add(call);
    }
  }

  void free(HttpConnection connection) {
    if (!connection.edge.equals(edge)) {
      connection.close();
      return;
    }
    Call next = nextWaiting();
    if (next == null) {
      idle.push(connection);
    } else {
      connection.send(next);
    }
  }

  void closed(HttpConnection connection) {
    idle.remove(connection);
    all.remove(connection);
    Call next = nextWaiting();
    if (next != null) {
      open(next);
    }
  }

  private void open(Call first) {
    HttpConnection connection = new HttpConnection(lane, this);
    all.add(connection);
    connection.open(first, /* keepsPathOpen= */ all.size() == 1);
  }

  private Call nextWaiting() {
    Call next = waiting.poll();
    while (next != null && next.done) {
      next = waiting.poll();
    }
    if (next != null) {
      next.leaveQueue(lane.nowNanos());
    }
    return next;
  }
}
