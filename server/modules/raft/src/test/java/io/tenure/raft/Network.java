package io.tenure.raft;

import com.google.protobuf.Message;
import io.tenure.loop.ThreadLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Receiver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Delivers messages in memory, in order, with delays. A cut link loses them without a word. */
final class Network implements AutoCloseable {
  /** The nodes that a message goes between. */
  record Route(String from, String to) {}

  private final ThreadLoop wire = new ThreadLoop("network");
  private final Map<Address, Receiver> receivers = new ConcurrentHashMap<>();
  private final Map<List<String>, Long> delaysNanos = new ConcurrentHashMap<>();
  private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();
  private final Set<String> isolated = ConcurrentHashMap.newKeySet();
  private volatile BiFunction<Route, Message, Message> tampering = (_, message) -> message;

  private volatile long logQueueNanos;

  void listen(Address address, Receiver receiver) {
    receivers.put(address, receiver);
  }

  Outbox outbox(Address from) {
    return (to, message) -> {
      List<String> link = List.of(from.node(), to.node());
      if (!cuts.contains(link) && link.stream().noneMatch(isolated::contains)) {
        boolean isOfLog = message instanceof RaftMessage raft && raft.getCall().getHasEntries();
        long delayNanos = delaysNanos.getOrDefault(link, 0L) + (isOfLog ? logQueueNanos : 0);
        wire.after(delayNanos, () -> deliver(from, to, message));
      }
    };
  }

  void roundTrip(String one, String other, int millis) {
    long oneWayNanos = Duration.ofMillis(millis).toNanos() / 2;
    delaysNanos.put(List.of(one, other), oneWayNanos);
    delaysNanos.put(List.of(other, one), oneWayNanos);
  }

  void delayOneWay(String from, String to, int millis) {
    delaysNanos.put(List.of(from, to), Duration.ofMillis(millis).toNanos());
  }

  /** Entries wait this long on their connections, and all other messages pass them. */
  void queueEntriesFor(Duration time) {
    logQueueNanos = time.toNanos();
  }

  void cutOneWay(String from, String to) {
    cuts.add(List.of(from, to));
  }

  void isolate(String node) {
    isolated.add(node);
  }

  void rejoin(String node) {
    isolated.remove(node);
  }

  void tamper(UnaryOperator<Message> tampering) {
    tamperByRoute((_, message) -> tampering.apply(message));
  }

  void tamperByRoute(BiFunction<Route, Message, Message> tampering) {
    this.tampering = tampering;
  }

  @Override
  public void close() {
    wire.close();
  }

  private void deliver(Address from, Address to, Message message) {
    Receiver receiver = receivers.get(to);
    if (receiver != null) {
      receiver.receive(from, tampering.apply(new Route(from.node(), to.node()), message));
    }
  }
}
