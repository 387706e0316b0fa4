package io.tenure.torture.load;

import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Request;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * An object under load, and the source of its requests. It keeps to what the checks ask: counters
 * add 1, and no other write is ever made twice.
 */
public final class Subject {
  private static final int SHAPES = 6;
  private static final int LATEST_ALARM_MILLIS = 6_000;

  private final Name name;
  private final List<String> shapeIds = new ArrayList<>();
  private int writes;
  private JsonNode lastValue = Json.NULL;
  private long lastSeq;

  public Subject(Name name) {
    this.name = name;
  }

  public Name name() {
    return name;
  }

  public Request read() {
    return switch (name.type()) {
      case Name.CHAT -> request("history", Json.object().put("limit", 4));
      case Name.BOARD -> request("snapshot", Json.object());
      default -> request("get", Json.object());
    };
  }

  public synchronized Request write(RandomGenerator random) {
    String unique = "w" + ++writes;
    return switch (name.type()) {
      case Name.COUNTER, Name.SCRATCHPAD, Name.LOGBOOK ->
          request("add", Json.object().put("by", 1));
      case Name.FORWARDER -> request("add", Json.object().put("by", 1).put("id", unique));
      case Name.TIMER -> addWithAlarm(1, random.nextInt(LATEST_ALARM_MILLIS));
      case Name.REGISTER ->
          random.nextBoolean()
              ? request("set", Json.object().put("value", unique))
              : request("cas", Json.object().put("value", unique).set("expect", lastValue));
      // An empty text is rejected, which puts rollbacks and remembered refusals into the mix.
      case Name.CHAT ->
          request(
              "post",
              Json.object().put("text", random.nextInt(25) == 0 ? "" : "hi").put("author", unique));
      default -> draw(unique, random);
    };
  }

  /** A write unlike any other, to be sent under a key that is taken. It must never apply. */
  Request impostor() {
    return switch (name.type()) {
      case Name.COUNTER, Name.SCRATCHPAD, Name.LOGBOOK ->
          request("add", Json.object().put("by", 1_000_000));
      case Name.FORWARDER ->
          request("add", Json.object().put("by", 1_000_000).put("id", "impostor"));
      case Name.TIMER -> addWithAlarm(1_000_000, 0);
      case Name.REGISTER -> request("set", Json.object().put("value", "impostor"));
      case Name.CHAT -> request("post", Json.object().put("text", "impostor"));
      default -> request("put", Json.object().put("id", "impostor").put("shape", "impostor"));
    };
  }

  private Request addWithAlarm(int by, int inMillis) {
    String at = Instant.now().plusMillis(inMillis).toString();
    return request("add", Json.object().put("by", by).put("at", at));
  }

  private Request draw(String unique, RandomGenerator random) {
    if (shapeIds.size() < SHAPES) {
      shapeIds.add("s" + writes);
    }
    int chosen = random.nextInt(shapeIds.size());
    // A deleted id is never used again, so that no two deletes look alike.
    return random.nextInt(6) == 0
        ? request("delete", Json.object().put("id", shapeIds.remove(chosen)))
        : request("put", Json.object().put("id", shapeIds.get(chosen)).put("shape", unique));
  }

  /** Takes note of an answer, so that a cas has a chance and a socket knows where to resume. */
  synchronized void learn(Call call) {
    JsonNode result = call.answer().value();
    if (!call.answer().succeeded()) {
      return;
    }
    if (name.hasEvents()) {
      JsonNode newest = result.isArray() ? result.path(result.size() - 1) : result;
      lastSeq = Math.max(lastSeq, newest.path("seq").asLong(0));
    } else if (call.request().reads()) {
      lastValue = result;
    } else if (call.request().method().equals("set") || result.asBoolean(false)) {
      lastValue = call.request().args().path("value");
    }
  }

  synchronized long lastSeq() {
    return lastSeq;
  }

  private Request request(String method, ObjectNode args) {
    return Request.of(name, method, args);
  }
}
