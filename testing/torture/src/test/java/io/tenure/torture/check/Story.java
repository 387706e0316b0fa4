package io.tenure.torture.check;

import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call.Purpose;
import io.tenure.torture.history.Entry.Frame.Kind;
import io.tenure.torture.history.History;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** A hand-made history of one object. Times are in seconds, and JSON takes single quotes. */
final class Story {
  static final long SECOND = 1_000_000;

  private final Name object;
  private final List<Entry> entries = new ArrayList<>();

  Story(String type) {
    object = new Name(type, "x");
    add(new Entry.Start(0, "then", 0, 40 * SECOND));
  }

  /** A call, which joins the story when it is given its answer. */
  final class Attempt {
    private final long from;
    private final long until;
    private Request request;
    private Purpose purpose = Purpose.LOAD;
    private String edge = "a";
    private int socket;
    private String owner;
    private long epoch;

    private Attempt(long from, long until, Request request) {
      this.from = from;
      this.until = until;
      this.request = request;
    }

    Attempt key(String key) {
      request = request.withKey(key);
      return this;
    }

    Attempt byQuorum() {
      request = request.byQuorum();
      return this;
    }

    Attempt as(Purpose newPurpose) {
      purpose = newPurpose;
      return this;
    }

    Attempt via(String newEdge) {
      edge = newEdge;
      return this;
    }

    Attempt onSocket() {
      socket = 1;
      return this;
    }

    Attempt by(String newOwner, long newEpoch) {
      owner = newOwner;
      epoch = newEpoch;
      return this;
    }

    void returns(String result) {
      gets(Answer.ok(json(result)));
    }

    void isRefused() {
      gets(Answer.notApplied("unavailable"));
    }

    void timesOut() {
      gets(Answer.unknown("timeout"));
    }

    void gets(Answer answer) {
      Answer signed = answer.from(owner, epoch);
      add(new Entry.Call(from * SECOND, until * SECOND, edge, socket, purpose, request, signed));
    }
  }

  Attempt call(long from, long until, String method, String args) {
    return new Attempt(from, until, Request.of(object, method, json(args)));
  }

  void frame(long at, Kind kind, long seq, String data) {
    add(new Entry.Frame(at * SECOND, "a", 1, object, kind, seq, json(data)));
  }

  void add(Entry entry) {
    entries.add(entry);
  }

  /** Goes by way of the file format, as a real history does. */
  Set<Promise> broken() {
    List<Entry> reread =
        entries.stream()
            .map(entry -> Json.MAPPER.readValue(Json.MAPPER.writeValueAsString(entry), Entry.class))
            .toList();
    return Checker.check(new History(reread)).violations().stream()
        .map(Violation::promise)
        .collect(Collectors.toSet());
  }

  private static JsonNode json(String text) {
    return Json.parse(text.replace('\'', '"'));
  }
}
