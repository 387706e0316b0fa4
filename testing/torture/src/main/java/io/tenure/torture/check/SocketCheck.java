package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.EVENTS;
import static io.tenure.torture.history.Promise.SOCKETS;
import static java.util.stream.Collectors.groupingBy;

import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Entry.Cutoff;
import io.tenure.torture.history.Entry.Frame;
import io.tenure.torture.history.History;
import io.tenure.torture.history.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Each socket by itself: a hello, then every event in order, for as long as its edge lives and can
 * reach the object.
 */
final class SocketCheck {
  private static final long EVENTS_KEPT = 1000;
  private static final long EDGE_DEATH_MICROS = 3_000_000;
  private static final long STRANDED_MICROS = 10_000_000;
  private static final long CUT_OFF_MICROS = 15_000_000;

  /** Links take so long to be dialled again, and a close frame to reach its client. */
  private static final long HEALING_MICROS = 3_000_000;

  private final Verdict verdict;
  private final Map<Name, Long> lastEvents = new HashMap<>();
  private final List<Call> calls;
  private final List<Call> disconnections;
  private final List<Cutoff> cutoffs;

  private SocketCheck(History history, Verdict verdict) {
    this.verdict = verdict;
    calls = history.all(Call.class);
    cutoffs = history.all(Cutoff.class);
    disconnections =
        calls.stream()
            .filter(call -> call.socket() == 0 && Answer.DISCONNECTED.equals(call.answer().code()))
            .toList();
    for (Call call : calls) {
      Name object = call.request().object();
      JsonNode value = call.answer().value();
      lastEvents.merge(
          object, object.is(Name.SCRATCHPAD) ? value.asLong(0) : Room.versionOf(value), Math::max);
    }
  }

  static void check(History history, Verdict verdict) {
    var check = new SocketCheck(history, verdict);
    history.all(Frame.class).stream()
        .collect(groupingBy(Frame::socket))
        .values()
        .forEach(check::follow);
  }

  /** A scratchpad deletes itself at every tenth event, and with that exactly the earlier ones. */
  private boolean mayBeDropped(Frame reset) {
    long lastEvent = lastEvents.getOrDefault(reset.object(), 0L);
    return reset.object().is(Name.SCRATCHPAD)
        ? (reset.seq() + 1) % 10 == 0 && reset.seq() < lastEvent
        : reset.seq() <= lastEvent - EVENTS_KEPT;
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
                greeted && frame.seq() > last.seq() && mayBeDropped(frame),
                "a reset skipped events that should have been kept",
                last,
                frame);
        case BROKEN ->
            verdict.require(
                SOCKETS,
                !greeted || edgeDied(frame) || wasStranded(last, frame) || wasCutOff(frame),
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

  /**
   * It was closed with 1013, though the object had been serving another edge for longer than a
   * failover takes, and in all that time nothing of the object had come through this one.
   */
  private boolean wasStranded(Frame last, Frame broken) {
    if (!broken.data().asString("").startsWith("1013 ")) {
      return false;
    }
    long sinceMicros = broken.atMicros() - STRANDED_MICROS;
    List<Call> served =
        calls.stream()
            .filter(call -> call.request().object().equals(broken.object()))
            .filter(call -> call.answer().succeeded() && call.atMicros() > last.atMicros())
            .filter(call -> call.answeredMicros() < broken.atMicros())
            .toList();
    Predicate<Call> isHere = call -> call.edge().equals(broken.edge());
    return served.stream().anyMatch(isHere.negate().and(it -> it.answeredMicros() < sinceMicros))
        && served.stream().noneMatch(isHere.and(it -> it.atMicros() > sinceMicros));
  }

  /** It was closed with 1013 by an edge that cannot know whether the other regions are serving. */
  private boolean wasCutOff(Frame broken) {
    return broken.data().asString("").startsWith("1013 ")
        && cutoffs.stream()
            .filter(cutoff -> cutoff.edge().equals(broken.edge()))
            .filter(cutoff -> broken.atMicros() < cutoff.untilMicros() + HEALING_MICROS)
            .anyMatch(
                cutoff ->
                    Math.min(broken.atMicros(), cutoff.untilMicros()) - cutoff.atMicros()
                        >= CUT_OFF_MICROS);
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
