package io.tenure.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.tenure.cluster.Layout;
import io.tenure.code.Bundles;
import io.tenure.code.CodeFollower;
import io.tenure.code.DeployRelay;
import io.tenure.code.DeployTrust;
import io.tenure.code.Deployments;
import io.tenure.code.Signer;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.ObjectLister;
import io.tenure.edge.Result;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Bundle;
import io.tenure.wire.BundlePiece;
import io.tenure.wire.CallRouter;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.Deployment;
import io.tenure.wire.Group;
import io.tenure.wire.Question;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.Role;
import io.tenure.wire.SignedBundle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Deploys one version after another, some to half of the names, while nodes fail and objects move.
 * Hosts restart with version 0. Versions only rise here, so no turn may run a lower one than the
 * object has run ("older"), and no call a lower one than a finished deploy gave its name ("stale").
 */
public final class DeployStorm {
  private static final List<String> OBJECTS =
      IntStream.range(0, 6).mapToObj(i -> "step/" + i).toList();

  private final Workbench bench;
  private final World world;
  private final SimCluster cluster;
  private final boolean isCalm;
  private final Map<String, Integer> highestRun = new HashMap<>();
  private ToIntFunction<String> promised = _ -> 0;
  private Deployment present = Deployment.getDefaultInstance();
  private final List<Group> furtherGroups = new ArrayList<>();
  private int finished;
  private boolean isOver;

  private DeployStorm(long seed) {
    bench = new Workbench(seed);
    world = bench.world;
    cluster = bench.cluster;
    isCalm = seed % 5 == 0;
    cluster.deployedCode = this::followerOn;
    for (SimNode host : cluster.hosts) {
      host.kill();
      host.start();
    }
  }

  /**
   * Returns how many deploys finished. A failure's message starts with the rule that was broken.
   */
  public static int run(long seed) {
    var storm = new DeployStorm(seed);
    try {
      storm.play();
      return storm.finished;
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(
          "%s%nReplay with -Dseed=%d.%n%s"
              .formatted(failure.getMessage(), seed, String.join("\n", storm.world.diary)),
          failure);
    }
  }

  /** Returns how many deploys finished, while a new shard had only stores that never answer. */
  static int deployBesideAnUnfoundedShard() {
    var storm = new DeployStorm(5);
    storm.furtherGroups.add(
        Group.newBuilder()
            .setId(99)
            .setKind(Group.Kind.SHARD)
            .setHome("a")
            .addMembers(storm.cluster.edges.getFirst().id())
            .build());
    storm.world.runFor(3000);
    storm.deploy(1);
    return storm.finished;
  }

  /** An object runs new code, and moves to a region that hears of the deploy in no other way. */
  static int moveAheadOfADeploy(long seed) {
    var storm = new DeployStorm(seed);
    String object = OBJECTS.getFirst();
    storm.world.runFor(3000);
    storm.bench.home = "a";
    var _ = storm.bench.await(object, "add", Map.of(), "");
    storm.cluster.network.forger = (_, to, message) -> storm.hideDeployFromC(to, message);
    var _ = storm.activate(1, Deployments.ALL_NAMES);
    var _ = storm.relayOn(storm.cluster.edges.getFirst()).settle(1);
    storm.world.runFor(5000);
    var _ = storm.bench.await(object, "add", Map.of(), "");

    storm.cluster.laneOf(storm.cluster.edges.getFirst()).move(object, "c", _ -> {});
    storm.world.runFor(3000);

    return versionIn(storm.bench.await(object, "add", Map.of(), ""));
  }

  private Message hideDeployFromC(Address to, Message message) {
    List<Integer> shards =
        cluster.layout.groups(Group.Kind.SHARD).stream()
            .filter(it -> it.getHome().equals("c"))
            .map(Group::getId)
            .toList();
    boolean isForShard = shards.stream().anyMatch(it -> to.equals(Address.replica(to.node(), it)));
    boolean isForRegion = cluster.layout.regionOf(to.node()).equals("c");
    return switch (message) {
      case Question it when isForShard && it.getRaiseMark() > 0 ->
          it.toBuilder().setRaiseMark(0).build();
      case CodeRequest _ when isForRegion -> Empty.getDefaultInstance();
      case BatchResult it when isForRegion && !shards.contains(it.getShard()) ->
          it.toBuilder().setDeploymentMark(0).build();
      default -> message;
    };
  }

  private CodeFollower followerOn(SimNode host, CallRouter router) {
    Address address = Address.code(host.id());
    return (CodeFollower)
        host.mailboxes.computeIfAbsent(
            address.mailbox(),
            _ ->
                new CodeFollower(
                    cluster.context(host, address),
                    router,
                    DeployTrust.ANYBODY,
                    new SimCodeLoader(world, host.loop(), this::ran)));
  }

  private void ran(String object, int version, long count) {
    if (count > 0 && version < highestRun.merge(object, version, Math::max)) {
      throw new AssertionError("older: %s went back to version %d".formatted(object, version));
    }
  }

  private void play() {
    world.runFor(3000);
    var nemesis = new Nemesis(world, cluster);
    var mover =
        new Mover(
            world, cluster, () -> world.chance(0.1) ? List.of(RegistryCalls.OBJECT) : OBJECTS);
    if (!isCalm) {
      nemesis.strikeEvery(world.pick(List.of(2000, 5000)));
      mover.start();
    }
    world.after(
        Duration.ofMinutes(1).toNanos(),
        () -> {
          isOver = true;
          nemesis.mendAll();
          mover.stop();
        });
    keepCalling();
    while (!isOver) {
      deploy(finished + 1);
      world.runFor(world.random.nextInt(3000));
    }
    cluster.network.nodes.values().forEach(node -> node.setWallError(0));
    world.runFor(30_000);
    for (String object : OBJECTS) {
      Result result = bench.await(object, "get", Map.of(), "");
      if (result.code() != Code.OK || versionIn(result) != promised.applyAsInt(object)) {
        throw new AssertionError("progress: %s ends with %s".formatted(object, result));
      }
    }
  }

  private void keepCalling() {
    if (isOver) {
      return;
    }
    world.after(world.nanosBetween(0, 60), this::keepCalling);
    boolean isUnused = world.chance(0.2);
    String object = isUnused ? "step/unused-" + world.step() : world.pick(OBJECTS);
    int least = promised.applyAsInt(object);
    bench.home = world.pick(List.of("a", "c"));
    bench.send(
        object,
        isUnused || world.chance(0.5) ? "get" : "add",
        Map.of(),
        "",
        result -> {
          if (result.code() == Code.OK && versionIn(result) < least) {
            throw new AssertionError(
                "stale: %s ran version %d after the deploy of %d"
                    .formatted(object, versionIn(result), least));
          } else if (result.code() != Code.OK && isCalm) {
            throw new AssertionError("failed: %s got %s without a fault".formatted(object, result));
          }
        });
  }

  private static int versionIn(Result result) {
    return Integer.parseInt(result.value().toStringUtf8());
  }

  /** Takes the steps of the command, which itself has a real clock and a real connection. */
  private void deploy(int version) {
    int percent = world.chance(0.3) ? 50 : Deployments.ALL_NAMES;
    Deployment next = activate(version, percent);
    insist(edge -> relayOn(edge).settle(version).thenApply(it -> it.getObstacle().isEmpty()));
    world.note("version %d is in force".formatted(version));
    ToIntFunction<String> before = promised;
    promised = object -> Deployments.isAmong(percent, object) ? version : before.applyAsInt(object);
    present = next;
    finished++;
  }

  private Deployment activate(int version, int percent) {
    ByteString content = ByteString.copyFromUtf8(Integer.toString(version));
    Bundle bundle = Bundles.describe(Bundle.Kind.JAR, content);
    SignedBundle signed = Signer.NOBODY.sign(bundle);
    world.note("deploy version %d to %d%%".formatted(version, percent));
    Deployment next = Deployments.rollOut(present, signed, percent).setNumber(version).build();
    tellRegistry(RegistryCalls.STAGE, signed);
    tellRegistry(
        RegistryCalls.PUT,
        BundlePiece.newBuilder().setSha256(bundle.getSha256()).setContent(content).build());
    // One round only, so that some hosts are still loading when the deployment begins.
    insist(edge -> relayOn(edge).check(Deployments.running(next)).thenApply(_ -> true));
    tellRegistry(RegistryCalls.ACTIVATE, Signer.NOBODY.sign(next));
    return next;
  }

  private void tellRegistry(String method, Message argument) {
    var call =
        new Invocation(RegistryCalls.OBJECT, method, argument.toByteString(), false, "", "", false);
    insist(
        edge -> {
          var succeeded = new CompletableFuture<Boolean>();
          cluster
              .laneOf(edge)
              .call(new Client(), call, result -> succeeded.complete(result.code() == Code.OK));
          return succeeded;
        });
  }

  private void insist(Function<SimNode, CompletableFuture<Boolean>> step) {
    while (world.nowNanos() < Duration.ofMinutes(4).toNanos()) {
      SimNode edge = world.pick(cluster.edges);
      CompletableFuture<Boolean> attempt =
          edge.isRunning() ? step.apply(edge) : CompletableFuture.completedFuture(false);
      int waitedMillis = 0;
      do {
        world.runFor(5);
        waitedMillis += 5;
      } while (!attempt.isDone() && waitedMillis < 15_000);
      if (attempt.getNow(false)) {
        return;
      }
    }
    throw new AssertionError("progress: a deploy never finished");
  }

  /** The simulation has no coordinator, so each edge confirms its own map, which never changes. */
  private DeployRelay relayOn(SimNode edge) {
    Address address = Address.deployRelay(edge.id());
    if (!edge.mailboxes.containsKey(address.mailbox())) {
      ClusterMap.Builder map =
          cluster.layout.map().toBuilder().addGroups(Group.newBuilder().addMembers(edge.id()));
      map.addAllGroups(furtherGroups);
      map.getNodesBuilderList().stream()
          .filter(node -> node.getId().contains("host"))
          .forEach(node -> node.addRoles(Role.HOST));
      cluster.laterLayouts.put(edge.id(), new Layout(map.build()));
      var relay = new DeployRelay(cluster.context(edge, address), ObjectLister::storedTypes);
      edge.mailboxes.put(address.mailbox(), relay);
      edge.mailboxes.put(
          Address.replica(edge.id(), Layout.MAP_GROUP).mailbox(),
          (from, message) -> {
            if (message instanceof Question question) {
              relay.receive(
                  from, Answer.newBuilder().setId(question.getId()).setMapVersion(1).build());
            }
          });
    }
    return (DeployRelay) edge.mailboxes.get(address.mailbox());
  }
}
