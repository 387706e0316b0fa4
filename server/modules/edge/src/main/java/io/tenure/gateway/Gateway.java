package io.tenure.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.loop.Beat;
import io.tenure.loop.Cadence;
import io.tenure.loop.CpuLoad;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Carried;
import io.tenure.wire.Echo;
import io.tenure.wire.PassedOn;
import io.tenure.wire.Ping;
import io.tenure.wire.Receiver;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.WayLost;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The part of an edge in a region that passes messages between sites and hosts. It keeps the
 * promise of a link: messages go on at most once and in order, and whenever one may have been lost,
 * both ends hear of that. So it sends nothing again, and no promise rests on it.
 */
public final class Gateway implements Receiver {
  private static final ByteString NO_ROOM =
      ByteString.copyFromUtf8("the way to this edge has too many large results to carry");

  private static final Beat POLLS = Beat.atMost(Cadence.SHORT_PERIOD_NANOS);

  /** No lone client causes so many messages in a millisecond, and fewer would share few packets. */
  private static final int COMPANY = 8;

  /** With so many, the packets of a gateway that has taken over another's sites would fill it. */
  private static final int CROWD = 64;

  private final Context context;
  private final Bundler toHosts;
  private final Bundler toSites;
  private final WrongGuesses guesses;
  private final Counter carried;
  private final Cadence cadence;

  /** For each lane of a site, the hosts with which it has talked since the last loss. */
  private final Map<Address, Set<String>> hostsOfLanes = new LinkedHashMap<>();

  public Gateway(Context context) {
    this.context = context;
    this.toHosts = new Bundler(context.loop(), context.outbox(), Carried.Leg.TO_HOST);
    this.toSites = new Bundler(context.loop(), context.outbox(), Carried.Leg.TO_SITE);
    this.guesses = new WrongGuesses(context);
    this.carried = context.meters().counter("tenure.gateway.messages");
    this.cadence = new Cadence(context.nanoTime());
  }

  /**
   * How long its loop may leave the links unread. What one poll finds for one peer shares a packet,
   * and that is the only wait for company at a gateway.
   */
  public long patienceNanos() {
    cadence.arrived(0, context.loop().passNanos());
    if (cadence.gathers(POLLS, context.loop().cpuLoad() == CpuLoad.FULL ? COMPANY : CROWD)) {
      return 2 * POLLS.periodNanos();
    }
    return cadence.gathers(POLLS, COMPANY) ? POLLS.periodNanos() : 0;
  }

  private void count(List<Message> messages) {
    carried.increment(messages.size());
    cadence.arrived(messages.size(), context.loop().passNanos());
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Carried bundle) {
      open(from, bundle);
    } else if ((message instanceof Ping || message instanceof Echo) && isSitesLane(from)) {
      context.outbox().send(from, message);
    }
  }

  private boolean isSitesLane(Address address) {
    return address.isEdgeLane() && context.layout().isAtSite(address.node());
  }

  private void open(Address from, Carried bundle) {
    if (bundle.getLeg() == Carried.Leg.FROM_SITE && from.isEdgeLane()) {
      var _ = Items.open(bundle, "", (host, messages) -> fromSite(from, host, messages));
    } else if (bundle.getLeg() == Carried.Leg.FROM_HOST) {
      Address host = Address.host(from.node());
      var _ = Items.open(bundle, "", (lane, messages) -> fromHost(host, lane, messages));
    }
  }

  private void fromSite(Address lane, Address host, List<Message> messages) {
    if (!connects(lane, host.node())) {
      toSites.add(lane, host, WayLost.getDefaultInstance());
      return;
    }
    count(messages);
    for (Message message : messages) {
      if (message instanceof Call call && call.getGuessed()) {
        guesses.remember(lane, host.node(), call);
      }
      toHosts.add(Address.gatewayIntake(host.node()), lane, message);
    }
  }

  private void fromHost(Address host, Address lane, List<Message> messages) {
    if (!connects(lane, host.node())) {
      if (!(messages.getFirst() instanceof WayLost)) {
        toHosts.add(Address.gatewayIntake(host.node()), lane, WayLost.getDefaultInstance());
      }
      return;
    }
    count(messages);
    for (Message message : messages) {
      toSites.add(lane, host, message instanceof Reply reply ? judge(host, lane, reply) : message);
    }
  }

  /** Returns what the site gets for this reply. */
  private Message judge(Address host, Address lane, Reply reply) {
    WrongGuesses.Correction next = guesses.answered(lane, host.node(), reply);
    if (next != null && connects(lane, next.host())) {
      toHosts.add(Address.gatewayIntake(next.host()), lane, next.call());
      return PassedOn.newBuilder()
          .setId(reply.getId())
          .setShard(next.call().getShard())
          .setHost(next.host())
          .build();
    }
    if (toSites.hasRoomFor(lane, reply.getValue().size())) {
      return reply;
    }
    // The host cannot see this link fill. Nor is it known here whether the call was only a read.
    return reply.toBuilder()
        .setStatus(Status.OVERLOADED)
        .setValue(NO_ROOM)
        .setMayHaveChangedOthers(true)
        .build();
  }

  /** Whether this node's map has both ends. If so, they will be told of a loss. */
  private boolean connects(Address lane, String host) {
    Set<String> hosts = hostsOfLanes.get(lane);
    if (hosts != null && hosts.contains(host)) {
      return true;
    }
    if (!isSitesLane(lane) || !context.layout().isHost(host)) {
      return false;
    }
    hostsOfLanes.computeIfAbsent(lane, _ -> new LinkedHashSet<>()).add(host);
    return true;
  }

  @Override
  public void linkLost(String node) {
    for (Address lane : List.copyOf(hostsOfLanes.keySet())) {
      if (lane.node().equals(node)) {
        for (String host : hostsOfLanes.remove(lane)) {
          toHosts.add(Address.gatewayIntake(host), lane, WayLost.getDefaultInstance());
        }
      } else if (hostsOfLanes.get(lane).remove(node)) {
        toSites.add(lane, Address.host(node), WayLost.getDefaultInstance());
      }
    }
  }
}
