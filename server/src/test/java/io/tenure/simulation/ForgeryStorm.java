package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.View;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoOperation;
import io.tenure.loop.Loop;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.security.peers.MessageRules;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Entry;
import io.tenure.wire.Events;
import io.tenure.wire.FlatMessage;
import io.tenure.wire.FrameKinds;
import io.tenure.wire.Methods;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Question;
import io.tenure.wire.Rejection;
import io.tenure.wire.Rejections;
import io.tenure.wire.Reply;
import io.tenure.wire.Role;
import io.tenure.wire.Status;
import io.tenure.wire.WakeUpResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * An edge and two hosts have been broken into. They go on working, so that they have tenancies,
 * leases and subscriptions, but change some of what they send in any way that their certificates
 * allow. They can make objects say anything. No other node may throw, and afterwards all must
 * restart and serve.
 */
final class ForgeryStorm {
  private static final List<String> OBJECTS =
      List.of("tape/0", "tape/1", "lobby/0", "club/0", "trader/a", "trader/b", "trader/oracle");
  private static final List<Class<?>> FAVOURITES =
      List.of(
          Batch.class,
          Call.class,
          Reply.class,
          Question.class,
          Events.class,
          PresenceReport.class,
          PresenceView.class,
          WakeUpResult.class,
          ClaimAhead.class,
          Entry.class,
          Rejection.class);
  private static final int STEPS = 250;

  private final Workbench bench;
  private final World world;
  private final SimCluster cluster;
  private final Mutator mutator;
  private final Map<String, NodeIdentity> forgers = new LinkedHashMap<>();
  private final List<Socket> sockets = new ArrayList<>();
  private final double forgedShare;
  private final Class<?> favourite;
  private boolean isSendingExtra;

  private ForgeryStorm(long seed) {
    bench = new Workbench(seed, Trader.class, Club.class);
    world = bench.world;
    cluster = bench.cluster;
    cluster.checksLeases = false;
    List<String> texts = new ArrayList<>(OBJECTS);
    texts.addAll(cluster.network.nodes.keySet());
    texts.addAll(List.of(Methods.CONNECT, Methods.WAITS_FOR, "append", "read", "diary", "take"));
    mutator = new Mutator(world, texts);
    forgedShare = world.pick(List.of(0.002, 0.02, 0.2));
    favourite = FAVOURITES.get(Math.floorMod(seed, FAVOURITES.size()));
  }

  static void run(long seed) {
    Trader.OUTSIDE.remove();
    new ForgeryStorm(seed).run();
  }

  private void run() {
    breakInto(cluster.edges.getFirst(), Role.EDGE);
    breakInto(cluster.hosts.get(world.random.nextInt(2)), Role.HOST);
    breakInto(cluster.hosts.getLast(), Role.HOST);
    cluster.network.forger = this::forge;
    for (int step = 0; step < STEPS; step++) {
      act(step);
      world.runFor(world.random.nextInt(100));
    }
    // Honest hosts now take over whatever the others have stored.
    forgers.keySet().forEach(id -> cluster.network.nodes.get(id).kill());
    forgers.clear();
    useEveryObject();
    for (SimNode node : cluster.network.nodes.values()) {
      node.runner = Runnable::run;
      node.kill();
      node.start();
    }
    useEveryObject();
    for (String home : List.of("a", "c")) {
      bench.home = home;
      assertThat(bench.await("trader/new-" + home, "stamp", Map.of(), "").code())
          .isEqualTo(Code.OK);
    }
  }

  /** Its own logic may be confused by the answers to what it never meant to send. */
  private void breakInto(SimNode node, Role role) {
    forgers.put(node.id(), new NodeIdentity(node.id(), node.info.getRegion(), Set.of(role)));
    node.runner =
        task -> {
          try {
            task.run();
          } catch (RuntimeException _) {
            node.kill();
            world.after(0, node::start);
          }
        };
  }

  private Message forge(Address from, Address to, Message meant) {
    NodeIdentity forger = forgers.get(from.node());
    if (forger == null || isSendingExtra || to.node().equals(from.node())) {
      return meant;
    }
    if (meant instanceof Batch batch && favourite.equals(Entry.class)) {
      return withForgedRows(batch);
    }
    if (meant instanceof Reply reply && favourite.equals(Rejection.class) && world.chance(0.3)) {
      var rejection = (Rejection) mutator.mutate(Rejection.newBuilder().setCode("no").build());
      return reply.toBuilder()
          .setStatus(Status.REJECTED)
          .setValue(Rejections.encode(rejection))
          .build();
    }
    if (world.chance(forgedShare)) {
      sendExtra(from, forger, world.chance(0.5) ? meant : anyKindOfMessage());
    }
    // Most messages are of a few kinds, so each seed also has a kind that it forges often.
    double share = meant.getClass().equals(favourite) ? 0.5 : forgedShare;
    Message forged = world.chance(share) ? mutate(meant) : meant;
    return MessageRules.permits(forger, forged) ? forged : meant;
  }

  /** A batch is opened first, so that its forgeries get past the check of its lengths. */
  private Message mutate(Message meant) {
    return meant instanceof Batch batch
        ? Batches.flat((ProtoBatch) mutator.mutate(Batches.open(batch).build()))
        : mutator.mutate(meant);
  }

  /** The rest is left alone, so that the batch passes the fence and others inherit its rows. */
  private Batch withForgedRows(Batch batch) {
    ProtoBatch.Builder forged = Batches.open(batch);
    for (ProtoOperation.Builder operation : forged.getOperationsBuilderList()) {
      for (int i = 0; i < operation.getCommit().getWritesCount(); i++) {
        if (world.chance(0.1)) {
          Entry row = operation.getCommit().getWrites(i);
          operation.getCommitBuilder().setWrites(i, (Entry) mutator.mutate(row));
        }
      }
    }
    return Batches.flat(forged.build());
  }

  private Message anyKindOfMessage() {
    FrameKinds.Builder kinds = FrameKinds.newBuilder();
    return FlatMessage.of(
        kinds.newBuilderForField(world.pick(FrameKinds.getDescriptor().getFields())).build());
  }

  /** To any mailbox at all. */
  private void sendExtra(Address from, NodeIdentity forger, Message model) {
    SimNode node = world.pick(List.copyOf(cluster.network.nodes.values()));
    Message forged = world.chance(0.2) ? model : mutate(model);
    if (!node.mailboxes.isEmpty() && MessageRules.permits(forger, forged)) {
      var to = new Address(node.id(), world.pick(List.copyOf(node.mailboxes.keySet())));
      isSendingExtra = true;
      cluster.network.outbox(from).send(to, forged);
      isSendingExtra = false;
    }
  }

  private void useEveryObject() {
    world.runFor(5000);
    for (int step = 0; step < STEPS / 5; step++) {
      act(step);
      world.runFor(100);
    }
  }

  private void act(int step) {
    SimNode edge = world.pick(cluster.edges);
    String trader = world.pick(List.of("a", "b"));
    String token = "ok-" + step;
    bench.home = world.pick(List.of("a", "c"));
    switch (world.random.nextInt(12)) {
      case 0, 1 ->
          send(
              "tape/" + step % 2,
              "append",
              Map.of("mark", step, "padBytes", step % 3 * 100, "refuse", world.chance(0.1)));
      case 2 -> send("tape/" + step % 2, "read", Map.of());
      case 3, 4 ->
          send(
              "trader/" + trader,
              "post",
              Map.of(
                  "to",
                  step % 2 == 0 ? "a" : "b",
                  "tokens",
                  List.of(token, "refuse-1", "misname-1")));
      case 5 ->
          send("trader/a", "relay", Map.of("token", token, "path", List.of(trader), "seen", ""));
      case 6 ->
          send(
              "trader/" + trader,
              world.pick(List.of("consultLater", "start")),
              Map.of("token", token));
      case 7 -> onLoop(edge, () -> join(edge));
      case 8 -> {
        if (world.chance(0.3)) {
          onLoop(edge, () -> cluster.laneOf(edge).move(world.pick(OBJECTS), bench.home, _ -> {}));
        }
      }
      default -> {
        if (!sockets.isEmpty()) {
          Socket socket = world.pick(sockets);
          socket.process.execute(() -> use(socket, step));
        }
      }
    }
  }

  private void send(String object, String method, Map<String, ?> arguments) {
    String key = world.chance(0.5) ? "" : "key-" + world.random.nextInt(30);
    ByteString json = ByteString.copyFrom(JsonMapping.VALUES.writeValueAsBytes(arguments));
    var invocation = new Invocation(object, method, json, false, key, bench.home, false);
    SimNode edge = world.pick(cluster.edges);
    onLoop(edge, () -> cluster.laneOf(edge).call(new Client(), invocation, _ -> {}));
  }

  private void join(SimNode edge) {
    var socket = new Socket(edge.loop());
    OptionalLong after = world.chance(0.5) ? OptionalLong.of(0) : OptionalLong.empty();
    socket.member = cluster.laneOf(edge).join(world.pick(OBJECTS), bench.home, after, socket);
  }

  private void use(Socket socket, int step) {
    if (!sockets.contains(socket)) {
      return;
    }
    String append = "{\"mark\":%d,\"padBytes\":0,\"refuse\":false}".formatted(step);
    switch (world.random.nextInt(6)) {
      case 0 -> {
        sockets.remove(socket);
        socket.member.leave();
      }
      case 1, 2 -> socket.member.present(ByteString.copyFromUtf8(Integer.toString(step)));
      case 3 -> socket.member.call("whoAmI", ByteString.EMPTY, "", _ -> {});
      default -> socket.member.call("append", ByteString.copyFromUtf8(append), "", _ -> {});
    }
  }

  private static void onLoop(SimNode node, Runnable task) {
    if (node.isAlive()) {
      node.loop().execute(task);
    }
  }

  /** It believes whatever it is told. */
  private final class Socket implements Subscriber {
    final Loop process;
    RoomMember member;

    Socket(Loop process) {
      this.process = process;
    }

    @Override
    public void joined(long number) {
      sockets.add(this);
    }

    @Override
    public boolean wantsViews() {
      return true;
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void view(View view) {}

    @Override
    public void stranded() {}

    @Override
    public void refused(Result why) {}

    @Override
    public void event(Event event) {}

    @Override
    public void reset(long number) {}
  }
}
