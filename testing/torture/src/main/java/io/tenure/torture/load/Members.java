package io.tenure.torture.load;

import io.tenure.testkit.Keys;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A crowded chat room. A member whose socket breaks resumes at the next edge, with no gap. */
public final class Members {
  private static final int POST_MILLIS = 200;
  private static final int POLL_MILLIS = 200;
  private static final int JOIN_MILLIS = 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Caller caller;
  private final Recorder recorder;
  private final List<Edge> edges;
  private final Subject room;
  private final AtomicReferenceArray<Session> joined;

  public Members(Recorder recorder, List<Edge> edges, Name room, int count) {
    this.caller = new Caller(recorder);
    this.recorder = recorder;
    this.edges = edges;
    this.room = new Subject(room);
    this.joined = new AtomicReferenceArray<>(count);
  }

  /** The room's home is that of the first edge. Posts flow while the members join. */
  public void start(Crew crew, RandomGenerator random) {
    post(edges.getFirst(), random.nextLong());
    long firstSeed = random.nextLong();
    crew.start(
        () -> {
          for (int turn = 0; crew.rest(POST_MILLIS); turn++) {
            Edge edge = edges.get(turn % edges.size());
            long seed = firstSeed + turn;
            crew.start(() -> post(edge, seed));
          }
        });
    IntStream.range(0, joined.length()).forEach(member -> crew.start(() -> follow(crew, member)));
  }

  /** The last event that has been acknowledged. */
  public long lastSeq() {
    return room.lastSeq();
  }

  public boolean haveAllHeard(long seq) {
    return IntStream.range(0, joined.length())
        .mapToObj(joined::get)
        .allMatch(session -> session != null && !session.isOver() && session.lastSeq() >= seq);
  }

  /** Once the crew has stopped: everyone leaves, on record as being owed the last event. */
  public void leave() {
    for (int member = 0; member < joined.length(); member++) {
      if (joined.get(member) != null) {
        joined.get(member).leave(room.lastSeq());
      }
    }
    new Audit(caller, edges).run(List.of(room), List.of());
  }

  private void post(Edge edge, long seed) {
    var write = room.write(new SplittableRandom(seed)).withKey(Keys.timed());
    room.learn(caller.call(edge, write, Call.Purpose.LOAD, TIMEOUT));
  }

  private void follow(Crew crew, int member) {
    crew.rest((long) member * JOIN_MILLIS);
    long after = Session.FROM_NOW;
    for (int turn = member; crew.rest(0); turn++) {
      Session session = Session.open(recorder, edges.get(turn % edges.size()), room.name(), after);
      boolean hasHistory = joined.get(member) != null;
      while (!session.isOver() && crew.rest(POLL_MILLIS)) {
        hasHistory = hasHistory || readHistory(session);
        if (hasHistory) {
          joined.set(member, session);
        }
      }
      after = session.lastSeq();
    }
  }

  /** Returns whether it was read. It must reach what the socket has been told, its hello too. */
  private boolean readHistory(Session session) {
    long toldSeq = session.lastSeq();
    if (toldSeq == Session.FROM_NOW) {
      return false;
    }
    Call call = session.call(room.read()).join();
    if (call.answer().succeeded()) {
      var messages = call.answer().value();
      recorder.observe(
          Promise.LINEARIZABLE,
          messages.path(messages.size() - 1).path("seq").asLong(0) >= toldSeq,
          "the history on socket %d reaches event %d".formatted(call.socket(), toldSeq));
    }
    return call.answer().succeeded();
  }
}
