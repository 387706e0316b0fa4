package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.FlatRecords;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Links that behave as the transport's do. Messages keep their order; a cut holds them; a reset
 * drops some, lets others straggle in after newer ones, and is reported to both ends.
 */
final class SimNetwork {
  private record Letter(Address from, Address to, Message message, long dueNanos) {}

  /** What a node sends, in place of what its logic wants to send. */
  interface Forger {
    Message replace(Address from, Address to, Message message);
  }

  /** One direction between two nodes. */
  private static final class Wire {
    final ArrayDeque<Letter> letters = new ArrayDeque<>();
    int cuts;
    long freeNanos;
  }

  final Map<String, SimNode> nodes = new TreeMap<>();

  /** Sees every message as it is sent. */
  Consumer<Message> tap = _ -> {};

  /** The messages that vanish, with no link being lost. */
  Predicate<Message> loses = _ -> false;

  /** What each wire between two regions carries, unless this is 0. */
  long bytesPerSecond;

  /** The messages that count against that rate. */
  Predicate<Message> takesBandwidth = _ -> true;

  /** By node: how much longer everything takes that it sends to others, or they to it. */
  final Map<String, Long> extraDelayNanos = new TreeMap<>();

  /** Some messages and reads are far slower than the rest. A test of a rate turns that off. */
  boolean hasHiccups = true;

  Forger forger = (_, _, message) -> message;

  private final World world;
  private final Consumer<Message> checker;
  private final Map<List<String>, Wire> wires = new LinkedHashMap<>();

  /** The checker sees every message as it is sent, whatever a test makes of the tap. */
  SimNetwork(World world, Consumer<Message> checker) {
    this.checker = checker;
    this.world = world;
  }

  static int roundTripMillis(String from, String to) {
    return switch (from.compareTo(to) < 0 ? from + to : to + from) {
      case "ab" -> 30;
      case "ac" -> 80;
      case "bc" -> 150;
      // Site s lies beyond a. Site t is nearest to c, but that is out of its way to b.
      case "as" -> 10;
      case "bs" -> 40;
      case "cs" -> 90;
      case "ct" -> 20;
      case "at" -> 100;
      case "bt" -> 120;
      default -> 1;
    };
  }

  long oneWayNanos(SimNode from, SimNode to) {
    long nanos = roundTripMillis(from.info.getRegion(), to.info.getRegion()) * 500_000L;
    return nanos + world.nanosBetween(0, world.chance(0.01) && hasHiccups ? 200 : 2);
  }

  Outbox outbox(Address from) {
    return (to, meant) -> {
      Message message = forger.replace(from, to, meant);
      checker.accept(message);
      tap.accept(message);
      if (loses.test(message) || !nodes.containsKey(to.node())) {
        return;
      }
      Wire wire = wire(from.node(), to.node());
      long delayNanos = oneWayNanos(nodes.get(from.node()), nodes.get(to.node()));
      if (!from.node().equals(to.node())) {
        delayNanos += extraDelayNanos.getOrDefault(from.node(), 0L);
        delayNanos += extraDelayNanos.getOrDefault(to.node(), 0L);
      }
      if (bytesPerSecond > 0
          && takesBandwidth.test(message)
          && from.node().charAt(0) != to.node().charAt(0)) {
        long sendingNanos = message.getSerializedSize() * 1_000_000_000L / bytesPerSecond;
        wire.freeNanos = Math.max(wire.freeNanos, world.nowNanos()) + sendingNanos;
        delayNanos += wire.freeNanos - world.nowNanos();
      }
      Message arriving = from.node().equals(to.node()) ? message : FlatRecords.overLink(message);
      wire.letters.add(new Letter(from, to, arriving, world.nowNanos() + delayNanos));
      world.after(delayNanos, () -> drain(wire));
    };
  }

  boolean connects(SimNode one, SimNode other) {
    return wire(one.id(), other.id()).cuts == 0 && wire(other.id(), one.id()).cuts == 0;
  }

  boolean isCutOneWay(SimNode one, SimNode other) {
    return (wire(one.id(), other.id()).cuts == 0) != (wire(other.id(), one.id()).cuts == 0);
  }

  void cut(SimNode from, SimNode to) {
    wire(from.id(), to.id()).cuts++;
  }

  void mend(SimNode from, SimNode to) {
    Wire wire = wire(from.id(), to.id());
    wire.cuts--;
    drain(wire);
  }

  void reset(SimNode one, SimNode other) {
    for (Wire wire : List.of(wire(one.id(), other.id()), wire(other.id(), one.id()))) {
      List<Letter> stragglers = wire.letters.stream().limit(world.random.nextInt(4)).toList();
      wire.letters.clear();
      world.after(world.nanosBetween(0, 4000), () -> stragglers.forEach(this::deliver));
    }
    reportLoss(one, other.id());
    reportLoss(other, one.id());
  }

  private void reportLoss(SimNode to, String about) {
    if (to.isAlive()) {
      to.loop().execute(() -> to.mailboxes.values().forEach(mailbox -> mailbox.linkLost(about)));
    }
  }

  private void drain(Wire wire) {
    while (wire.cuts == 0
        && !wire.letters.isEmpty()
        && wire.letters.element().dueNanos() <= world.nowNanos()) {
      deliver(wire.letters.remove());
    }
  }

  private void deliver(Letter letter) {
    SimNode to = nodes.get(letter.to().node());
    Receiver mailbox = to.mailboxes.get(letter.to().mailbox());
    if (mailbox != null) {
      to.loop().execute(() -> mailbox.receive(letter.from(), letter.message()));
    }
  }

  private Wire wire(String from, String to) {
    return wires.computeIfAbsent(List.of(from, to), _ -> new Wire());
  }
}
