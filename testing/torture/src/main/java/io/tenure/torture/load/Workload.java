package io.tenure.torture.load;

import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.history.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Who does what, and how often: busy objects, sleepy ones, new names, and the probes. */
public final class Workload {
  private static final List<String> TYPES =
      List.of(Name.COUNTER, Name.REGISTER, Name.CHAT, Name.BOARD);

  /** About twice the idle time of a torture run, so that some calls meet a release halfway. */
  private static final int LONGEST_SLEEP_MILLIS = 7_000;

  private final Crew crew = new Crew();
  private final Caller caller;
  private final List<Edge> edges;
  private final String prefix;
  private final SplittableRandom random;
  private final Probes probes;
  private final Queue<Subject> subjects = new ConcurrentLinkedQueue<>();
  private final Queue<Subscriber> subscribers = new ConcurrentLinkedQueue<>();

  private final List<SelfChecking> selfChecking = new ArrayList<>();

  /** The prefix starts every name, and must be new to the cluster. */
  public Workload(Recorder recorder, List<Edge> edges, String prefix, SplittableRandom random) {
    this.caller = new Caller(recorder);
    this.edges = edges;
    this.prefix = prefix;
    this.random = random;
    this.probes = new Probes(caller, edges, prefix);
  }

  public Probes probes() {
    return probes;
  }

  public void start(int objectsPerType) {
    probes.start(crew);
    probes.counters().forEach(counter -> subjects.add(new Subject(counter)));
    for (int i = 0; i < objectsPerType * TYPES.size(); i++) {
      String type = TYPES.get(i % TYPES.size());
      Edge home = edges.get(i % edges.size());
      // Of each pair, one has a generated name, and so no record in the directory.
      // The two swap with each further object of a type, so that every type has both kinds.
      boolean isEven = (i + i / TYPES.size()) % 2 == 0;
      startBusy(isEven ? subject(type, "busy-" + i) : generated(type, "busy-" + i, home), home);
      startSleepy(
          isEven ? generated(type, "sleepy-" + i, home) : subject(type, "sleepy-" + i), home);
    }
    SplittableRandom newcomers = random.split();
    crew.start(() -> raceForNewNames(newcomers));
    startOnlookers();
    var latecomers = new Latecomers(caller, subject(Name.CHAT, "long"), edges, random.split());
    crew.start(() -> latecomers.run(crew));
    var settlers = new Settlers(caller, edges, random.split());
    crew.start(() -> settlers.run(crew, i -> subject(Name.COUNTER, "settled-" + i)));
  }

  /** Stops the load, then reads every object and its events one last time. */
  public void finish(List<String> lostEdgeIds) {
    crew.close();
    List<Edge> survivors = edges.stream().filter(edge -> !lostEdgeIds.contains(edge.id())).toList();
    new Audit(caller, survivors).run(subjects, subscribers);
    try (var auditors = new Crew()) {
      selfChecking.forEach(load -> auditors.start(() -> load.audit(survivors)));
      for (Subject subject : subjects) {
        if (subject.name().is(Name.TIMER)) {
          auditors.start(() -> new Timers(caller, survivors).audit(subject));
        }
      }
    }
  }

  /** Readers and writers keep to their edge, so that one which is cut off goes on being asked. */
  private void startBusy(Subject subject, Edge home) {
    user(subject, random).write(home);
    for (Edge edge : edges) {
      repeat(subject, 300, user -> user.write(edge));
      repeat(subject, 200, user -> user.read(edge));
      subscribe(subject, edge);
    }
    repeat(subject, 1000, User::visit);
  }

  private void startSleepy(Subject subject, Edge home) {
    subscribe(subject, home);
    repeat(
        subject,
        LONGEST_SLEEP_MILLIS,
        user -> {
          user.read(user.anyEdge());
          user.write(user.anyEdge());
        });
  }

  /**
   * Adds objects that set alarms, for a cluster that serves the mill's jar. In each region one is
   * busy, and one is mostly dormant when its alarms fall due.
   */
  public void startTimers() {
    for (Edge home : edges) {
      repeat(subject(Name.TIMER, "busy-" + home.id()), 500, user -> user.write(home));
      repeat(
          subject(Name.TIMER, "sleepy-" + home.id()),
          LONGEST_SLEEP_MILLIS,
          user -> user.write(home));
    }
  }

  /** Adds objects that keep deleting themselves, for a cluster that serves the mill's jar. */
  public void startScratchpads() {
    startBusy(subject(Name.SCRATCHPAD, "busy"), edges.getFirst());
    startSleepy(subject(Name.SCRATCHPAD, "sleepy"), edges.getLast());
  }

  /** Adds messages, calls between objects and effects, for a cluster that serves the mill's jar. */
  public void startBetweenObjects() {
    start(new Transfers(caller, prefix));
    start(new Payments(caller, prefix));
    for (int i = 0; i < edges.size(); i++) {
      Edge home = edges.get(i);
      Edge next = edges.get((i + 1) % edges.size());
      Subject forwarder = subject(Name.FORWARDER, home.id());
      // The first use decides the region, and this puts the callee into another than its caller's.
      var keeper = new Name(Name.FORWARDER, forwarder.name().name() + "-keeper");
      Request touch = Request.of(keeper, "addHere", Json.object().put("by", 0).put("id", "first"));
      var _ = caller.peek(next, touch, Duration.ofSeconds(10));
      user(forwarder, random).write(home);
      // Through any edge, so that some survive the owner and send its last call again.
      repeat(forwarder, 100, user -> user.write(user.anyEdge()));
      repeat(forwarder, 1500, user -> user.read(user.anyEdge()));
    }
  }

  /** Adds busy objects that keep moving between regions, for a cluster with the mill's jar. */
  public void startMoves() {
    for (String type : List.of(Name.COUNTER, Name.CHAT, Name.SCRATCHPAD, Name.TIMER)) {
      Subject subject = subject(type, "moving");
      if (type.equals(Name.TIMER)) {
        repeat(subject, 500, user -> user.write(user.anyEdge()));
      } else {
        startBusy(subject, edges.getFirst());
      }
      var mover = new Mover(caller, subject.name(), edges, random.split());
      crew.start(() -> mover.run(crew));
    }
  }

  /** Keeps shares moving within each of these regions, which must have two shards or more. */
  public void startShareTransfers(List<String> regions) {
    for (String region : regions) {
      var shuffler = new ShareShuffler(caller.recorder(), region, edges, random.split());
      crew.start(() -> shuffler.run(crew));
    }
  }

  /** Adds transfers by calls, for a cluster that serves the mill's jar. */
  public void startBank() {
    start(new BankTransfers(caller, prefix, random.split()));
  }

  /**
   * Adds a busy database that keeps moving, and a sleepy one, for a cluster with the mill's jar.
   */
  public void startSql() {
    Subject moving = subject(Name.LOGBOOK, "moving");
    startBusy(moving, edges.getFirst());
    var mover = new Mover(caller, moving.name(), edges, random.split());
    crew.start(() -> mover.run(crew));
    startSleepy(subject(Name.LOGBOOK, "sleepy"), edges.getLast());
  }

  public void startRallies() {
    start(new Rallies(caller, prefix));
  }

  public void startYjs() {
    start(new YjsEditors(caller.recorder(), prefix + "-document"));
  }

  private void start(SelfChecking load) {
    selfChecking.add(load);
    load.start(crew, edges, random.split());
  }

  /** Two for each home, since a cut may catch one of them with a write on its way. */
  private void startOnlookers() {
    for (int i = 0; i < 2 * edges.size(); i++) {
      Subject subject = subject(TYPES.get(i % TYPES.size()), "watched-" + i);
      Edge home = edges.get(i % edges.size());
      Edge afar = edges.get((i + 1 + i / edges.size()) % edges.size());
      new Onlookers(caller, subject, home, afar).start(crew, random.split());
    }
  }

  /** Every region is the first to use the same name, by a write, a read or a subscription. */
  private void raceForNewNames(SplittableRandom dice) {
    for (int i = 0; crew.rest(dice.nextInt(500, 1500)); i++) {
      String type = TYPES.get(dice.nextInt(TYPES.size()));
      String label = prefix + "-new-" + i;
      Edge home = edges.get(i / 4 % edges.size());
      Subject subject =
          subject(new Name(type, i % 4 == 3 ? caller.generateNameIfAble(home, label) : label));
      if (dice.nextBoolean()) {
        subscribe(subject, edges.get(dice.nextInt(edges.size())));
      }
      for (Edge edge : edges) {
        User writer = user(subject, dice);
        User reader = user(subject, dice);
        crew.start(
            () -> {
              writer.write(edge);
              writer.read(writer.anyEdge());
            });
        crew.start(
            () -> {
              for (int reads = 0; reads < 3 && crew.rest(reader.random().nextInt(200)); reads++) {
                reader.read(edge);
              }
            });
      }
    }
  }

  private void repeat(Subject subject, int longestRestMillis, Consumer<User> action) {
    User user = user(subject, random);
    crew.start(
        () -> {
          while (crew.rest(user.random().nextInt(longestRestMillis))) {
            action.accept(user);
          }
        });
  }

  private void subscribe(Subject subject, Edge edge) {
    if (subject.name().hasEvents()) {
      var subscriber = new Subscriber(caller, edge, subject.name());
      subscribers.add(subscriber);
      crew.start(() -> subscriber.follow(crew));
    }
  }

  private Subject subject(String type, String label) {
    return subject(new Name(type, prefix + "-" + label));
  }

  private Subject generated(String type, String label, Edge home) {
    return subject(new Name(type, caller.generateName(home, prefix + "-" + label)));
  }

  private Subject subject(Name name) {
    var subject = new Subject(name);
    subjects.add(subject);
    return subject;
  }

  private User user(Subject subject, SplittableRandom parent) {
    return new User(caller, crew, edges, subject, parent.split());
  }
}
