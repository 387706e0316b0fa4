package io.tenure.simulation;

import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Code;
import io.tenure.simulation.Trader.Note;
import io.tenure.simulation.Trader.Visit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.core.type.TypeReference;

/**
 * Has {@link Trader}s message and call each other, start effects and delete themselves, under every
 * fault of the simulation. Then it holds their diaries against each other and the outside world.
 */
public final class TradingStorm {
  /** From this seed on, the traders also move between the shards. */
  static final long FIRST_SEED_WITH_MOVES = 1_000_000_000;

  private static final List<String> TRADERS = List.of("a", "b", "c", "d");
  private static final List<String> KINDS =
      List.of("ok", "ok", "ok", "ok", "ok", "ok", "ok", "refuse", "break", "misname", "consult");

  private final Workbench bench;
  private final World world;

  /** As "owner kind token", what the answers to clients have promised. */
  private final Set<String> promised = new HashSet<>();

  private final List<Note> notes = new ArrayList<>();
  private final Map<String, Integer> relayLengths = new HashMap<>();
  private final boolean hasMoves;
  private int tokens;

  private TradingStorm(long seed) {
    // Faults outlast the short window, and messages must not mind.
    hasMoves = seed >= FIRST_SEED_WITH_MOVES;
    boolean keysExpire = seed % 3 == 0;
    bench = new Workbench(seed, Duration.ofSeconds(keysExpire ? 6 : 3600), Trader.class);
    world = bench.world;
  }

  /** A failure's message starts with the name of the rule that was broken. */
  public static void run(long seed) {
    Trader.OUTSIDE.remove();
    new TradingStorm(seed).run();
  }

  private void run() {
    callOnWritesThatAreLost();
    var nemesis = new Nemesis(world, bench.cluster);
    nemesis.strikeEvery(world.pick(List.of(1000, 3000)));
    List<String> movable =
        Stream.concat(TRADERS.stream(), Stream.of("clock")).map(name -> "trader/" + name).toList();
    var mover = new Mover(world, bench.cluster, () -> movable);
    if (hasMoves) {
      mover.start();
    }
    for (int i = 0; i < 120; i++) {
      bench.home = world.pick(List.of("a", "c"));
      act(world.pick(TRADERS));
      world.runFor(world.chance(0.5) ? 0 : world.random.nextInt(700));
    }
    nemesis.mendAll();
    mover.stop();
    // Nobody calls meanwhile, so only the shards can wake an object whose owner has gone.
    world.runFor(120_000);
    if (world.diary.stream().filter(line -> line.contains("ms  jump the wall")).count() > 1) {
      // If two clocks were both a day ahead, a wake-up may be due only then.
      bench.cluster.network.nodes.values().forEach(node -> node.setWallError(2 * 86_400_000L));
      world.runFor(60_000);
    }
    double deliveredBefore = count("tenure.host.messages.delivered");
    Stream.concat(Stream.of("archive", "oracle"), TRADERS.stream())
        .forEach(name -> notes.addAll(diaryOf(bench, name)));
    demand(count("tenure.host.messages.delivered") == deliveredBefore, "progress: an outbox slept");
    checkMessages();
    checkCalls();
    checkEffects();
    notes.forEach(note -> promised.remove(note.owner() + " " + note.kind() + " " + note.token()));
    demand(promised.isEmpty(), "P1: lost %s", promised);
  }

  /**
   * Cuts a host off from the stores, and has every trader write and then call another. Random
   * faults seldom fall between a write and a call, which is where a call could give away a lost
   * write.
   */
  private void callOnWritesThatAreLost() {
    for (int i = 0; i < TRADERS.size(); i++) {
      bench.home = i % 2 == 0 ? "a" : "c";
      bench.call("trader/" + TRADERS.get(i), "stamp", Map.of());
    }
    SimNode host = world.pick(bench.cluster.hosts);
    bench.cluster.stores.forEach(store -> bench.cluster.network.cut(host, store));
    TRADERS.forEach(name -> ask(name, "stamp", Map.of(), null));
    world.runFor(200);
    for (int i = 0; i < TRADERS.size(); i++) {
      List<String> path = List.of(TRADERS.get((i + 1) % TRADERS.size()));
      if (world.chance(0.5)) {
        ask(
            TRADERS.get(i),
            "relay",
            Map.of("token", "independent" + tokens++, "path", path, "seen", ""),
            null);
      }
    }
    world.runFor(5000);
    bench.cluster.stores.forEach(store -> bench.cluster.network.mend(host, store));
  }

  private void act(String name) {
    switch (world.random.nextInt(12)) {
      case 0, 1, 2, 3, 4 -> {
        List<String> batch =
            Stream.generate(this::token).limit(1 + world.random.nextInt(4)).toList();
        String method = world.chance(0.1) ? "postAndReject" : "post";
        ask(
            name,
            method,
            Map.of("to", world.pick(TRADERS), "tokens", batch),
            name + " sent " + batch.getLast());
      }
      case 5, 6, 7 -> {
        String token = (tokens % 2 == 0 ? "call" : "independent") + tokens++;
        List<String> path =
            Stream.generate(() -> world.pick(TRADERS)).limit(1 + world.random.nextInt(2)).toList();
        relayLengths.put(token, 1 + path.size());
        ask(
            name,
            "relay",
            Map.of("token", token, "path", path, "seen", ""),
            path.getLast() + " relayed " + token);
      }
      case 8, 9 -> {
        String token = token();
        ask(name, "start", Map.of("token", token), name + " started " + token);
      }
      case 10 -> {
        String token = "alarm" + tokens++;
        ask("clock", "consultLater", Map.of("token", token), null);
      }
      default -> ask(name, "wipe", Map.of(), null);
    }
  }

  private String token() {
    return world.pick(KINDS) + tokens++;
  }

  private void ask(String name, String method, Map<String, ?> arguments, String promise) {
    retry(name, method, arguments, "key" + tokens++, promise, 3);
  }

  private void retry(
      String name, String method, Map<String, ?> arguments, String key, String promise, int left) {
    bench.send(
        "trader/" + name,
        method,
        arguments,
        key,
        result -> {
          if (result.code() == Code.OK && promise != null) {
            promised.add(promise);
          } else if (result.code().isRetryable() && left > 0) {
            world.after(
                world.nanosBetween(0, 1000),
                () -> retry(name, method, arguments, key, promise, left - 1));
          }
        });
  }

  private void checkMessages() {
    Map<String, String> returned = new HashMap<>();
    for (Note note : notes("returned")) {
      demand(
          returned.put(note.token(), note.detail()) == null, "messages: %s came back twice", note);
    }
    for (String from : TRADERS) {
      for (String to : TRADERS) {
        List<String> expected = new ArrayList<>();
        for (String token : tokens(from, "sent", to)) {
          String code = returned.remove(token);
          String wanted = failureOf(token);
          demand(
              wanted.equals(code == null ? "" : code), "messages: %s came back as %s", token, code);
          if (code == null) {
            expected.add(token);
          }
        }
        List<String> got = tokens(to, "received", from);
        demand(
            got.equals(expected),
            "messages: %s sent %s to %s, which got %s",
            from,
            expected,
            to,
            got);
      }
    }
    demand(returned.isEmpty(), "messages: %s came back, but were never sent", returned);
    demand(count("tenure.host.message.gaps") == 0, "messages: a gap was reported");
  }

  private static String failureOf(String token) {
    return switch (token.replaceAll("[0-9]", "")) {
      case "refuse" -> "declined";
      case "break" -> "object_failed";
      case "misname" -> "unknown_method";
      default -> "";
    };
  }

  private void checkCalls() {
    Set<String> applied = new HashSet<>();
    for (Note note : notes("relayed")) {
      // An independent call with other arguments is a new one, and so are the calls that it makes.
      String arguments = Trader.isIndependent(note.token()) ? note.detail() : "";
      demand(
          applied.add(note.owner() + " " + note.token() + arguments),
          "calls: %s was applied twice",
          note);
    }
    relayLengths.forEach(
        (token, length) -> {
          long hops = notes("relayed").stream().filter(it -> it.token().equals(token)).count();
          boolean isWhole = hops == 0 || hops == length || Trader.isIndependent(token);
          demand(isWhole, "calls: only a part of %s was applied", token);
        });
    for (Note saw : notes("saw")) {
      demand(
          notes.stream()
              .anyMatch(it -> it.owner().equals(saw.detail()) && it.token().equals(saw.token())),
          "leak: %s heard of a write that was never durable",
          saw);
    }
    List<Note> clock = diaryOf(bench, "clock");
    for (Note note : clock) {
      boolean hasRung = clock.contains(new Note("clock", "rang", note.token(), ""));
      demand(
          hasRung && applied.contains("oracle " + note.token()), "calls: %s came to nothing", note);
    }
  }

  private void checkEffects() {
    Map<String, String> keys = new HashMap<>();
    notes("started").forEach(note -> keys.put(note.token(), note.detail()));
    Map<String, Long> epochs = new HashMap<>();
    for (Visit visit : Trader.OUTSIDE.get()) {
      demand(visit.key().equals(keys.get(visit.token())), "effects: %s was never started", visit);
      long highest = epochs.merge(visit.object(), visit.epoch(), Math::max);
      demand(highest == visit.epoch(), "effects: %s came after epoch %s", visit, highest);
    }
    for (Note note : notes("finished")) {
      String wanted = failureOf(note.token()).replace("object_", "effect_");
      wanted = wanted.isEmpty() || wanted.equals("unknown_method") ? note.token() + "!" : wanted;
      demand(keys.remove(note.token()) != null, "effects: %s was reported twice", note);
      demand(note.detail().equals(wanted), "effects: %s has the wrong outcome", note);
    }
    demand(keys.isEmpty(), "effects: %s never reported", keys.keySet());
  }

  private List<Note> notes(String kind) {
    return notes.stream().filter(note -> note.kind().equals(kind)).toList();
  }

  private List<String> tokens(String owner, String kind, String peer) {
    return notes(kind).stream()
        .filter(note -> note.owner().equals(owner) && note.detail().equals(peer))
        .map(Note::token)
        .toList();
  }

  private double count(String meter) {
    return bench.cluster.meters.counter(meter).count();
  }

  static List<Note> diaryOf(Workbench bench, String name) {
    return JsonMapping.VALUES.treeToValue(
        bench.call("trader/" + name, "diary", Map.of()), new TypeReference<>() {});
  }

  static List<String> numbered(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void demand(boolean holds, String complaint, Object... details) {
    if (!holds) {
      throw new AssertionError(complaint.formatted(details));
    }
  }
}
