package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.EVENTS;
import static io.tenure.torture.history.Promise.SOCKETS;
import static java.util.stream.Collectors.groupingBy;

import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Entry.Frame;
import io.tenure.torture.history.History;
import io.tenure.torture.history.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each socket by itself: a hello, then every event in order, for as long as its edge lives. */
final class SocketCheck {
  private static final long EVENTS_KEPT = 1000;
  private static final long EDGE_DEATH_MICROS = 3_000_000;

  private final Verdict verdict;
  private final Map<Name, Long> lastEvents = new HashMap<>();
  private final List<Call> disconnections;

  private SocketCheck(History history, Verdict verdict) {
    this.verdict = verdict;
    List<Call> calls = history.all(Call.class);
    disconnections =
        calls.stream()
            .filter(call -> call.socket() == 0 && Answer.DISCONNECTED.equals(call.answer().code()))
            .toList();
    for (Call call : calls) {
      lastEvents.merge(call.request().object(), Room.versionOf(call.answer().value()), Math::max);
    }
  }

  static void check(History history, Verdict verdict) {
    var check = new SocketCheck(history, verdict);
    history.all(Frame.class).stream()
        .collect(groupingBy(Frame::socket))
        .values()
        .forEach(check::follow);
  }

  private void follow(List<Frame> frames) {
    Frame last = frames.getFirst();
    for (Frame frame : frames.subList(1, frames.size())) {
      boolean greeted = last.kind() != Frame.Kind.OPEN;
      switch (frame.kind()) {
        case OPEN, HELLO ->
            verdict.require(
                EVENTS,
                !greeted && (last.seq() < 0 || frame.seq() == last.seq()),
                "a hello comes once, and repeats `after`",
                last,
                frame);
        case EVENT ->
            verdict.require(
                EVENTS,
                greeted && frame.seq() == last.seq() + 1,
                "an event is missing, repeated or out of order",
                last,
                frame);
        case RESET ->
            verdict.require(
                EVENTS,
                greeted
                    && frame.seq() > last.seq()
                    && frame.seq() <= lastEvents.getOrDefault(frame.object(), 0L) - EVENTS_KEPT,
                "a reset skipped events that should have been kept",
                last,
                frame);
        case BROKEN ->
            verdict.require(
                SOCKETS,
                !greeted || edgeDied(frame),
                "a socket was closed though its edge lived",
                frame);
        case LEFT -> {
          verdict.require(SOCKETS, true, "");
          verdict.require(
              EVENTS,
              (greeted ? last.seq() : 0) >= frame.seq(),
              "the last events never came",
              last,
              frame);
        }
      }
      last = frame;
    }
  }

  /** Probes call every edge all the time, so its death shows as their connections failing. */
  private boolean edgeDied(Frame broken) {
    return disconnections.stream()
        .anyMatch(
            call ->
                call.edge().equals(broken.edge())
                    && Math.abs(call.answeredMicros() - broken.atMicros()) < EDGE_DEATH_MICROS);
  }
}
