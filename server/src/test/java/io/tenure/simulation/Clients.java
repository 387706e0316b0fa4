package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.edge.Client;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.loop.Loop;
import io.tenure.wire.Shares;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Calls, retries and subscribes through both edges, and keeps the record. */
final class Clients {
  final List<Attempt> attempts = new ArrayList<>();
  final List<SimSocket> sockets = new ArrayList<>();
  final List<String> objects;

  private final World world;
  private final SimCluster cluster;
  private final Weather weather;
  private final Map<String, Long> lengthsSeen = new HashMap<>();
  private long lastMark;
  private boolean stopped;
  private boolean usesGeneratedNames = true;

  Clients(World world, SimCluster cluster, Weather weather) {
    this.world = world;
    this.cluster = cluster;
    this.weather = weather;
    this.objects = new ArrayList<>();
    IntStream.range(0, weather.objects()).forEach(i -> objects.add("tape/" + i));
  }

  /** Many objects, so that one is still an orphan when another has won their share. */
  void useNamesOfTwoShares() {
    usesGeneratedNames = false;
    objects.clear();
    IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "tape/shared-" + i)
        .filter(name -> Shares.of(name) < 2)
        .limit(24)
        .forEach(objects::add);
  }

  void start() {
    if (!stopped) {
      act();
      world.after(world.nanosBetween(0, 2L * weather.millisBetweenCalls()), this::start);
    }
  }

  /** About five times what the object can serve, from plain calls and from sockets. */
  void flood(int calls) {
    String object = objects.getFirst();
    List<SimSocket> open =
        sockets.stream().filter(s -> s.isOpen() && s.object.equals(object)).toList();
    if (world.chance(0.3) && !open.isEmpty()) {
      pipeline(world.pick(open));
    } else {
      call(write(object, "", 0, false), world.pick(cluster.edges));
    }
    if (calls > 1) {
      world.after(world.nanosBetween(0, 6), () -> flood(calls - 1));
    }
  }

  /** Again and again, both edges meet a new name at about the same moment. */
  void raceForNewNames() {
    if (stopped) {
      return;
    }
    boolean isGenerated = usesGeneratedNames && world.chance(0.3);
    String object = "tape/" + objects.size() + (isGenerated ? cluster.generateName() : "");
    objects.add(object);
    for (int count = 0; count < 4; count++) {
      SimNode edge = cluster.edges.get(count % cluster.edges.size());
      world.after(world.nanosBetween(0, 150), () -> call(draw(object), edge));
    }
    world.after(world.nanosBetween(150, 1500), this::raceForNewNames);
  }

  /**
   * Again and again, two hosts are told at about the same moment to claim one object. Edges do that
   * when they disagree about who is alive, but too seldom to test who wins.
   */
  void raceForLeases() {
    if (stopped) {
      return;
    }
    String object = world.pick(objects);
    SimNode edge = world.pick(cluster.edges);
    call(write(object, "", 0, false), edge);
    world.after(
        world.nanosBetween(0, 20),
        () -> cluster.claimAhead(object, edge, world.pick(cluster.hosts)));
    world.after(world.nanosBetween(0, 100), this::raceForLeases);
  }

  /**
   * Every few seconds, two hosts are asked for all objects at once. If their owner has been lost
   * meanwhile, an heir runs turns ahead of its claims while its rival's claims are on their way.
   */
  void raceForAllLeases() {
    if (stopped) {
      return;
    }
    SimNode edge = world.pick(cluster.edges);
    for (SimNode host : List.of(world.pick(cluster.hosts), world.pick(cluster.hosts))) {
      for (String object : objects) {
        world.after(world.nanosBetween(0, 400), () -> cluster.readAt(object, edge, host));
      }
    }
    world.after(world.nanosBetween(500, 3000), this::raceForAllLeases);
  }

  void stop() {
    stopped = true;
    sockets.stream().filter(SimSocket::isOpen).forEach(socket -> setReady(socket, true));
  }

  /** Long after the last call, only the death of its edge excuses a call or a socket unanswered. */
  void demandAnswers() {
    List<Loop> living = cluster.edges.stream().map(SimNode::loop).toList();
    for (Attempt attempt : attempts) {
      if (attempt.result == null && attempt.process != null && living.contains(attempt.process)) {
        throw new AssertionError("unanswered: " + attempt);
      }
    }
    for (SimSocket socket : sockets) {
      if (socket.hello < 0 && !socket.wasRefused && living.contains(socket.process)) {
        throw new AssertionError("unanswered: a socket on " + socket.object);
      }
    }
  }

  private void act() {
    List<SimSocket> open = sockets.stream().filter(SimSocket::isOpen).toList();
    int dice = world.random.nextInt(100);
    if (dice < 25 && !open.isEmpty()) {
      pipeline(world.pick(open));
    } else if (dice < 29 && !open.isEmpty()) {
      SimSocket socket = world.pick(open);
      setReady(socket, !socket.ready);
    } else if (dice < 32 && !open.isEmpty()) {
      SimSocket socket = world.pick(open);
      socket.left = true;
      socket.process.execute(socket.seat::leave);
    } else if (dice < 38) {
      subscribe(world.pick(objects), world.pick(cluster.edges));
    } else if (dice < 55 && !attempts.isEmpty()) {
      retry(
          attempts.get(
              world.random.nextInt(
                  world.chance(0.7) ? Math.max(0, attempts.size() - 8) : 0, attempts.size())));
    } else if (dice < 58) {
      crowd(world.pick(objects), world.pick(cluster.edges));
    } else {
      call(draw(world.pick(objects)), world.pick(cluster.edges));
    }
  }

  /**
   * Several clients of one edge at nearly the same moment, so that their reads share calls. One
   * more reads as soon as it has written through any edge, while their answer may be on its way.
   */
  private void crowd(String object, SimNode edge) {
    subscribe(object, edge);
    for (int count = 0; count < 4; count++) {
      world.after(world.nanosBetween(0, 8), () -> joinCrowd(object, edge));
    }
    world.after(world.nanosBetween(20, 60), () -> writeThenGet(object, edge));
  }

  private void writeThenGet(String object, SimNode edge) {
    if (!stopped) {
      Attempt write = write(object, "", 0, false);
      var invocation =
          new Invocation(object, write.method(), write.arguments, false, "", "", false);
      Consumer<Result> then =
          result -> {
            answer(write, result);
            get(object, edge);
          };
      onLane(world.pick(cluster.edges), lane -> lane.call(new Client(), invocation, then));
    }
  }

  private void get(String object, SimNode edge) {
    if (!stopped) {
      Attempt read = read(object);
      boolean quorum = !weather.clocksAreSound();
      var invocation = new Invocation(object, read.method(), read.arguments, true, "", "", quorum);
      onLane(edge, lane -> lane.call(new Client(), invocation, result -> answer(read, result)));
    }
  }

  private void joinCrowd(String object, SimNode edge) {
    List<SimSocket> room =
        sockets.stream()
            .filter(socket -> socket.isOpen() && socket.edge.equals(edge))
            .filter(socket -> socket.object.equals(object))
            .toList();
    if (stopped) {
      return;
    }
    get(object, edge);
    if (!room.isEmpty() && weather.clocksAreSound()) {
      SimSocket socket = world.pick(room);
      send(socket, read(object));
      if (world.chance(0.2)) {
        send(socket, draw(object));
      }
    }
  }

  private Attempt draw(String object) {
    if (world.chance(0.35)) {
      return read(object);
    }
    long millis =
        SimNode.trueWallMillis(world) - (world.chance(0.1) ? world.random.nextInt(4000) : 0);
    millis += world.chance(0.1) ? world.pick(List.of(8000L, 86_400_000L)) : 0;
    String timed = new UUID(millis << 16 | 0x7000, Long.MIN_VALUE | lastMark).toString();
    String key = world.pick(List.of("", "opaque-" + lastMark, timed, timed));
    return write(object, key, world.chance(0.1) ? 30_000 : 0, world.chance(0.05));
  }

  Attempt read(String object) {
    // Two spellings, so that not every read can share a call with every other.
    ByteString arguments = ByteString.copyFromUtf8(world.chance(0.8) ? "" : "{}");
    return record(new Attempt(object, Attempt.READ, "", arguments, world.step()));
  }

  Attempt write(String object, String key, int padBytes, boolean refuse) {
    long mark = ++lastMark;
    String json = "{\"mark\":%d,\"padBytes\":%d,\"refuse\":%b}".formatted(mark, padBytes, refuse);
    return record(new Attempt(object, mark, key, ByteString.copyFromUtf8(json), world.step()));
  }

  /** Not of a socket's call: the retry could take effect out of that socket's order, rightly. */
  private void retry(Attempt first) {
    if (!first.key.isEmpty()
        && sockets.stream().noneMatch(socket -> socket.calls.contains(first))) {
      var again = new Attempt(first.object, first.mark, first.key, first.arguments, world.step());
      call(record(again), world.pick(cluster.edges));
    }
  }

  void call(Attempt attempt, SimNode edge) {
    boolean quorum = attempt.isRead() && (!weather.clocksAreSound() || world.chance(0.2));
    var invocation =
        new Invocation(
            attempt.object,
            attempt.method(),
            attempt.arguments,
            attempt.isRead() && world.chance(0.5),
            attempt.key,
            // A region that does not exist is no mistake for an object that does.
            world.pick(
                List.of("", lengthsSeen.containsKey(attempt.object) ? "gone" : "", "a", "b")),
            quorum);
    attempt.process = edge.loop();
    onLane(edge, lane -> lane.call(new Client(), invocation, result -> answer(attempt, result)));
  }

  private void pipeline(SimSocket socket) {
    for (int count = world.random.nextInt(1, 5); count > 0; count--) {
      // A socket has no way to ask for a quorum read.
      send(
          socket,
          weather.clocksAreSound() ? draw(socket.object) : write(socket.object, "", 0, false));
    }
  }

  private void send(SimSocket socket, Attempt attempt) {
    socket.calls.add(attempt);
    attempt.process = socket.process;
    socket.process.execute(
        () ->
            socket.seat.call(
                attempt.method(),
                attempt.arguments,
                attempt.key,
                result -> answer(attempt, result)));
  }

  private void subscribe(String object, SimNode edge) {
    // A stale owner, which wild clocks allow, would take a real event's number for one from ahead.
    long seen = weather.clocksAreSound() ? lengthsSeen.getOrDefault(object, 0L) : 0;
    OptionalLong after =
        world.chance(0.5)
            ? OptionalLong.of(world.pick(List.of(0L, 0L, seen, SimSocket.FAR_AHEAD)))
            : OptionalLong.empty();
    var socket = new SimSocket(object, edge, after, world.step());
    sockets.add(socket);
    onLane(edge, lane -> socket.seat = lane.join(object, "", after, socket));
  }

  private static void setReady(SimSocket socket, boolean ready) {
    socket.ready = ready;
    socket.process.execute(socket.seat::resume);
  }

  private void onLane(SimNode edge, Consumer<Lane> action) {
    if (edge.isAlive()) {
      Lane lane = cluster.laneOf(edge);
      edge.loop().execute(() -> action.accept(lane));
    }
  }

  private Attempt record(Attempt attempt) {
    attempt.startNanos = world.nowNanos();
    attempts.add(attempt);
    return attempt;
  }

  private void answer(Attempt attempt, Result result) {
    if (attempt.result != null) {
      throw new AssertionError("answered twice: " + attempt);
    }
    attempt.result = result;
    attempt.endStep = world.step();
    attempt.endNanos = world.nowNanos();
    if (attempt.succeeded() && !attempt.isRead()) {
      lengthsSeen.merge(attempt.object, attempt.length(), Math::max);
    }
    attempt.onAnswer.run();
  }
}
