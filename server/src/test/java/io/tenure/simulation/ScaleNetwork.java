package io.tenure.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Message;
import io.tenure.cluster.Layout;
import io.tenure.cluster.Standbys;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.peers.MessageRules;
import io.tenure.wire.Address;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Five regions' links, with a meter at each node. Machines die silently, and nothing else fails.
 */
final class ScaleNetwork {
  private static final Map<String, Integer> ROUND_TRIP_MILLIS =
      Map.of(
          "ab", 30, "ac", 80, "ad", 100, "ae", 150, "bc", 110, "bd", 125, "be", 130, "cd", 40, "ce",
          140, "de", 120);
  private static final int NEARBY_MILLIS = 3;
  private static final long NOTICE_SILENCE_NANOS = MILLISECONDS.toNanos(5000);
  private static final long GIVE_UP_DIALLING_NANOS = MILLISECONDS.toNanos(1700);

  interface Holdup {
    long nanos(SimNode receiver, boolean isFirstOnItsWire);
  }

  /** One direction between two nodes. */
  private static final class Wire {
    long delayNanos;
    long sentNanos = -1;
    long arrivesNanos;
    boolean isConnected;
    boolean isFailing;
    boolean hasHostSpoken;
  }

  final Map<String, SimNode> nodes = new LinkedHashMap<>();
  final Map<String, Meter> meters = new HashMap<>();

  /** Says which messages vanish on their way, by sender and receiver. */
  BiPredicate<String, String> drops = (_, _) -> false;

  /** Says which messages their sender fails to send, though its links are sound. */
  BiPredicate<String, Message> omits = (_, _) -> false;

  /** How much longer than usual a message takes. It holds up those behind it. */
  Holdup holdup = (_, _) -> 0;

  private final World world;
  private final Map<String, Map<String, Wire>> wires = new HashMap<>();

  ScaleNetwork(World world) {
    this.world = world;
  }

  static long oneWayNanos(SimNode from, SimNode to) {
    String one = from.info.getRegion().substring(0, 1);
    String other = to.info.getRegion().substring(0, 1);
    String pair = one.compareTo(other) < 0 ? one + other : other + one;
    int millis = ROUND_TRIP_MILLIS.getOrDefault(pair, NEARBY_MILLIS);
    return (siteMillis(from) + millis + siteMillis(to)) * 500_000L;
  }

  /** The name of a site that is so far from this region, and reaches the others by way of it. */
  static String site(String region, int millis, int number) {
    return "%s_%d_%d".formatted(region, millis, number);
  }

  private static int siteMillis(SimNode node) {
    String place = node.info.getRegion();
    return place.contains("_") ? Integer.parseInt(place.split("_", -1)[1]) : 0;
  }

  void add(SimNode node) {
    nodes.put(node.id(), node);
    meters.put(node.id(), new Meter(world));
    wires.put(node.id(), new HashMap<>());
  }

  void resetMeters() {
    meters.replaceAll((_, _) -> new Meter(world));
  }

  /** Each node's peers, if no link has closed: all that it has dealt with, and those kept warm. */
  Map<String, Set<String>> links(Layout layout) {
    Map<String, Set<String>> links = new HashMap<>();
    nodes.keySet().forEach(id -> links.put(id, new HashSet<>()));
    nodes.forEach(
        (id, node) -> {
          Set<String> dialled = new HashSet<>(wires.get(id).keySet());
          dialled.addAll(Standbys.of(node.info, layout, host -> hasHostSpoken(host, id)));
          links.get(id).addAll(dialled);
          dialled.forEach(peer -> links.get(peer).add(id));
        });
    return links;
  }

  private boolean hasHostSpoken(String host, String to) {
    Wire wire = wires.get(host).get(to);
    return wire != null && wire.hasHostSpoken;
  }

  Outbox outbox(Address from) {
    return (to, message) -> {
      if (to.node().equals(from.node())) {
        world.after(0, () -> deliver(from, to, message));
      } else {
        send(from, to, message);
      }
    };
  }

  private void send(Address from, Address to, Message message) {
    SimNode sender = nodes.get(from.node());
    SimNode receiver = nodes.get(to.node());
    if (!MessageRules.permits(NodeIdentity.of(sender.info), message)) {
      throw new AssertionError("with certificates, " + sender.id() + " could not send " + message);
    }
    if (omits.test(from.node(), message)) {
      return;
    }
    Wire wire = wires.get(from.node()).computeIfAbsent(to.node(), _ -> new Wire());
    if (!receiver.isAlive() || drops.test(from.node(), to.node())) {
      if (!wire.isFailing) {
        meters.get(from.node()).count(to.node(), message, /* isNewPacket= */ true);
        fail(wire, sender, to.node());
      }
      return;
    }
    wire.hasHostSpoken |= from.isHost();
    long holdupNanos = holdup.nanos(receiver, !wire.isConnected);
    if (!wire.isConnected) {
      wire.isConnected = true;
      wire.delayNanos = oneWayNanos(sender, receiver);
    }
    // What a node sends to one peer in one instant shares a packet.
    boolean isNewPacket = wire.sentNanos != world.nowNanos();
    wire.sentNanos = world.nowNanos();
    meters.get(from.node()).count(to.node(), message, isNewPacket);
    meters.get(to.node()).count(from.node(), message, isNewPacket);
    wire.arrivesNanos =
        Math.max(wire.arrivesNanos, world.nowNanos() + wire.delayNanos + holdupNanos);
    world.after(wire.arrivesNanos - world.nowNanos(), () -> deliver(from, to, message));
  }

  private void fail(Wire wire, SimNode sender, String peer) {
    wire.isFailing = true;
    long noticeNanos = wire.isConnected ? NOTICE_SILENCE_NANOS : GIVE_UP_DIALLING_NANOS;
    wire.isConnected = false;
    world.after(noticeNanos, () -> wire.isFailing = false);
    sender
        .loop()
        .after(noticeNanos, () -> sender.mailboxes.values().forEach(m -> m.linkLost(peer)));
  }

  private void deliver(Address from, Address to, Message message) {
    SimNode node = nodes.get(to.node());
    Receiver mailbox = node.mailboxes.get(to.mailbox());
    if (mailbox != null && node.isRunning()) {
      mailbox.receive(from, message);
    } else if (mailbox != null) {
      node.loop().execute(() -> mailbox.receive(from, message));
    }
  }
}
