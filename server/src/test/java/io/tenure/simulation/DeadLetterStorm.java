package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Code;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.DeadLetterRequest.Action;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * {@link Mailer}s send messages that fail, while an operator resends and discards their dead
 * letters, repeats old requests, and deletes and moves the senders. All this happens under every
 * fault of the simulation, and in half of the seeds across the rise of the format.
 *
 * <p>Afterwards each accepted message must have been applied, be a dead letter or have been
 * discarded, and only one of these.
 */
final class DeadLetterStorm {
  private static final List<String> SENDERS = List.of("a", "b", "c");
  private static final List<String> RECEIVERS = List.of("x", "y");
  private static final List<String> KINDS = List.of("ok", "ok", "bad", "bad", "junk");

  private final Workbench bench;
  private final World world;
  private final DeadLetterOperator operator;
  private final Set<String> accepted = new HashSet<>();
  private final Set<String> perhapsDiscarded = new HashSet<>();
  private final List<Runnable> oldRequests = new ArrayList<>();
  private int tokens;

  DeadLetterStorm(long seed) {
    bench = new Workbench(seed, Mailer.class);
    world = bench.world;
    operator = new DeadLetterOperator(bench);
    if (seed % 2 == 0) {
      beginWithParkedLetters();
    }
  }

  private void beginWithParkedLetters() {
    Map<String, List<String>> parked = new TreeMap<>();
    SENDERS.forEach(
        it -> parked.put(it, Stream.generate(() -> "bad" + tokens++).limit(10).toList()));
    parked.values().forEach(accepted::addAll);
    operator.parkAndUpgrade(parked, RECEIVERS.getFirst());
  }

  void run() {
    Mailer.HAS_BUG.set(true);
    var nemesis = new Nemesis(world, bench.cluster);
    nemesis.strikeEvery(world.pick(List.of(1000, 3000)));
    var mover = new Mover(world, bench.cluster, () -> objects(SENDERS));
    mover.start();
    for (int i = 0; i < 150; i++) {
      bench.home = world.pick(List.of("a", "c"));
      act(world.pick(SENDERS));
      world.runFor(world.chance(0.3) ? 0 : world.random.nextInt(900));
    }
    nemesis.mendAll();
    mover.stop();
    world.runFor(120_000);
    // If two clocks were both a day ahead, a wake-up may be due only then.
    if (world.diary.stream().filter(line -> line.contains("ms  jump the wall")).count() > 1) {
      bench.cluster.network.nodes.values().forEach(node -> node.setWallError(2 * 86_400_000L));
      world.runFor(60_000);
    }
    check();
  }

  private void act(String name) {
    switch (world.random.nextInt(10)) {
      case 0, 1, 2, 3 -> post(name);
      case 4, 5, 6 ->
          operator.send(
              name,
              Action.LIST,
              0,
              DeadLetterOperator.ALL,
              result -> {
                if (result.code() == Code.OK) {
                  dealWith(name, DeadLetterOperator.pageIn(result).getLettersList());
                }
              });
      case 7 -> {
        if (!oldRequests.isEmpty()) {
          world.pick(oldRequests).run();
        }
      }
      case 8 -> Mailer.HAS_BUG.set(world.chance(0.6));
      default -> bench.send("mailer/" + name, "delete()", Map.of(), "", _ -> {});
    }
  }

  private void post(String name) {
    List<String> batch = Stream.generate(this::token).limit(1 + world.random.nextInt(4)).toList();
    bench.send(
        "mailer/" + name,
        "post",
        Map.of("to", world.pick(RECEIVERS), "tokens", batch),
        "",
        result -> {
          if (result.code() == Code.OK) {
            accepted.addAll(batch);
          }
        });
  }

  /** A host holds a large payload apart from its item. */
  private String token() {
    return world.pick(KINDS) + tokens++ + (world.chance(0.2) ? ".".repeat(300) : "");
  }

  private void dealWith(String name, List<DeadLetter> letters) {
    if (letters.isEmpty()) {
      return;
    }
    DeadLetter chosen = world.pick(letters);
    long number = chosen.getNumber();
    String token = DeadLetterOperator.tokenOf(chosen);
    if (token.startsWith("junk")) {
      perhapsDiscarded.add(token);
      oldRequests.add(() -> operator.send(name, Action.DISCARD, number - 1, number, _ -> {}));
    } else {
      long after = world.chance(0.5) ? 0 : number - 1;
      oldRequests.add(() -> operator.send(name, Action.RESEND, after, number, _ -> {}));
    }
    // Two operators have the same idea.
    world.after(0, oldRequests.getLast());
    world.after(world.nanosBetween(0, 300), oldRequests.getLast());
  }

  private void check() {
    // These are asked first, while the senders may be dormant.
    List<String> listed = operator.senders();
    List<Long> countAtEachStore = bench.cluster.stores.stream().map(this::countAt).toList();

    List<String> dead = SENDERS.stream().flatMap(it -> operator.tokensOf(it).stream()).toList();
    List<String> found = new ArrayList<>(dead);
    RECEIVERS.forEach(name -> found.addAll(operator.receivedBy(name)));
    assertThat(found).as("applied or kept twice").doesNotHaveDuplicates();
    assertThat(accepted)
        .as("lost")
        .allMatch(token -> found.contains(token) || perhapsDiscarded.contains(token));
    assertThat(dead).noneMatch(token -> token.startsWith("ok"));
    assertThat(countAtEachStore).as("the count").containsOnly((long) dead.size());
    assertThat(listed)
        .isEqualTo(
            objects(SENDERS.stream().filter(it -> !operator.lettersOf(it).isEmpty()).toList()));
  }

  private long countAt(SimNode store) {
    return bench.cluster.shardsAt(store).stream()
        .mapToLong(shard -> shard.deadLetterCounter().get().getLetters())
        .sum();
  }

  private static List<String> objects(List<String> names) {
    return names.stream().map(name -> "mailer/" + name).toList();
  }
}
