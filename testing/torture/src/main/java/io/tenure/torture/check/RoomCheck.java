package io.tenure.torture.check;

import static io.tenure.torture.history.Promise.AT_MOST_ONCE;
import static io.tenure.torture.history.Promise.EVENTS;
import static io.tenure.torture.history.Promise.LINEARIZABLE;
import static io.tenure.torture.history.Promise.SAVED;

import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Frame;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Chats and boards. Results, reads and sockets each tell which event has which number. They must
 * all tell of one log, which then also settles whether and when a write in doubt applied.
 */
final class RoomCheck {
  private record Told(JsonNode event, Entry by) {}

  private final Verdict verdict;
  private final TreeMap<Long, Told> log = new TreeMap<>();
  private final List<Sighting> sightings = new ArrayList<>();

  private RoomCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  static void check(List<Operation> operations, List<Frame> frames, Verdict verdict) {
    var check = new RoomCheck(verdict);
    List<Operation> acknowledged = operations.stream().filter(Operation::acknowledged).toList();
    acknowledged.stream().filter(Operation::writes).forEach(check::learnFromWrite);
    acknowledged.stream().filter(each -> !each.writes()).forEach(check::learnFromRead);
    frames.stream().filter(each -> each.kind() == Frame.Kind.EVENT).forEach(check::learnFromEvent);
    check.traceEventsToWrites(operations);
    check.checkSnapshots(acknowledged);
    VersionCheck.check(check.sightings, verdict);
  }

  private void learnFromWrite(Operation write) {
    long seq = Room.versionOf(write.result());
    sightings.add(Sighting.of(write, seq));
    learn(SAVED, seq, Room.eventOf(write.request()), write.witness());
  }

  private void learnFromRead(Operation read) {
    long last = Room.versionOf(read.result());
    sightings.add(Sighting.of(read, last));
    if (!read.request().method().equals("history")) {
      return;
    }
    JsonNode messages = read.result();
    boolean whole = messages.size() == Math.min(last, read.request().args().path("limit").asLong());
    long expectedSeq = last - messages.size();
    for (JsonNode message : messages) {
      long seq = message.path("seq").asLong(-1);
      whole &= seq == ++expectedSeq;
      learn(LINEARIZABLE, seq, Room.canonical(message), read.witness());
    }
    verdict.require(LINEARIZABLE, whole, "these are not the last messages", read.witness());
  }

  private void learnFromEvent(Frame event) {
    sightings.add(Sighting.of(event));
    learn(EVENTS, event.seq(), Room.canonical(event.data()), event);
  }

  private void learn(Promise atStake, long seq, JsonNode event, Entry by) {
    Told first = log.computeIfAbsent(seq, _ -> new Told(event, by));
    // Where an acknowledged write is contradicted, that write is what was lost.
    boolean wasAcknowledged = first.by() instanceof Entry.Call call && !call.request().reads();
    if (!verdict.require(
            atStake,
            first.event().equals(event),
            "two different events have one number",
            first.by(),
            by)
        && wasAcknowledged
        && atStake != SAVED) {
      verdict.require(SAVED, false, "an acknowledged write was replaced", first.by(), by);
    }
  }

  private void traceEventsToWrites(List<Operation> operations) {
    Map<JsonNode, Operation> writes = new HashMap<>();
    operations.stream()
        .filter(Operation::writes)
        .forEach(write -> writes.put(Room.eventOf(write.request()), write));
    Map<JsonNode, Told> traced = new HashMap<>();
    log.forEach(
        (seq, told) -> {
          Operation write = writes.get(told.event());
          if (!verdict.require(LINEARIZABLE, write != null, "nobody wrote this", told.by())) {
            return;
          }
          Told twin = traced.putIfAbsent(told.event(), told);
          verdict.require(
              AT_MOST_ONCE,
              twin == null,
              "one write applied twice",
              (twin == null ? told : twin).by(),
              told.by());
          verdict.require(
              AT_MOST_ONCE, !write.refused(), "a refused write applied", write.first(), told.by());
          if (write.inDoubt()) {
            sightings.add(Sighting.of(write, seq));
          }
        });
  }

  /** Replays the log beside the snapshots, for as far as it is known without a gap. */
  private void checkSnapshots(List<Operation> acknowledged) {
    List<Operation> snapshots =
        acknowledged.stream()
            .filter(operation -> operation.request().method().equals("snapshot"))
            .sorted(Comparator.comparingLong(snapshot -> Room.versionOf(snapshot.result())))
            .toList();
    ObjectNode shapes = Json.object();
    long replayed = 0;
    for (Operation snapshot : snapshots) {
      while (replayed < Room.versionOf(snapshot.result())) {
        Told next = log.get(++replayed);
        if (next == null) {
          return;
        }
        String id = next.event().path("id").asString("");
        if (next.event().has("shape")) {
          shapes.set(id, next.event().get("shape"));
        } else {
          shapes.remove(id);
        }
      }
      verdict.require(
          snapshot.witness().purpose() == Entry.Call.Purpose.AUDIT ? SAVED : LINEARIZABLE,
          shapes.equals(snapshot.result().path("shapes")),
          "the snapshot is not what its events add up to",
          snapshot.witness());
    }
  }
}
