package io.tenure.torture.load;

import io.tenure.testkit.Patience;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The end of a run: what does each object hold now, and has every subscriber been told? */
final class Audit {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final long PATIENCE_MICROS = 20_000_000;
  private static final long EVENTS_KEPT = 1000;

  private final Caller caller;
  private final Recorder recorder;
  private final List<Edge> edges;

  /** The edges are those that are not known to be gone for good. */
  Audit(Caller caller, List<Edge> edges) {
    this.caller = caller;
    this.recorder = caller.recorder();
    this.edges = edges;
  }

  void run(Collection<Subject> subjects, Collection<Subscriber> subscribers) {
    try (var crew = new Crew()) {
      for (Subject subject : subjects) {
        List<Session> sessions =
            subscribers.stream()
                .filter(subscriber -> subscriber.room().equals(subject.name()))
                .map(Subscriber::session)
                .toList();
        crew.start(() -> audit(subject, new ArrayList<>(sessions)));
      }
    }
  }

  private void audit(Subject subject, List<Session> sessions) {
    Edge edge = readLast(subject);
    recorder.observe(Promise.SAVED, edge != null, subject.name() + " can be read at the end");
    long lastSeq = subject.lastSeq();
    if (edge != null && lastSeq > 0) {
      // What a newcomer is told now must be what the others were told at the time.
      long after = Math.max(0, lastSeq - EVENTS_KEPT);
      sessions.add(caller.open(edge, subject.name(), after));
    }
    long deadlineMicros = recorder.nowMicros() + PATIENCE_MICROS;
    for (Session session : sessions) {
      // The socket of an edge that is gone for good may never break, and is owed nothing more.
      long awaitedSeq = edges.contains(session.edge()) ? lastSeq : 0;
      while (!session.isOver()
          && session.lastSeq() < awaitedSeq
          && recorder.nowMicros() < deadlineMicros) {
        Patience.letPass(PAUSE);
      }
      session.leave(awaitedSeq);
    }
  }

  /** Returns the edge that answered, or null if none would. */
  private Edge readLast(Subject subject) {
    long deadlineMicros = recorder.nowMicros() + PATIENCE_MICROS;
    for (int turn = subject.name().hashCode(); recorder.nowMicros() < deadlineMicros; turn++) {
      Edge edge = edges.get(Math.floorMod(turn, edges.size()));
      Call call = caller.call(edge, subject.read().byQuorum(), Call.Purpose.AUDIT, TIMEOUT);
      if (call.answer().succeeded()) {
        subject.learn(call);
        return edge;
      }
      Patience.letPass(PAUSE);
    }
    return null;
  }
}
