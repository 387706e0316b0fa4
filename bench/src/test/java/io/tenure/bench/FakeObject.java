package io.tenure.bench;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.tenure.bench.FakeEdge.Flaw;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** A counter, a chat or a board in memory, with a flaw if asked. */
final class FakeObject {
  private static final JsonNodeFactory JSON = JsonNodeFactory.instance;
  // Past anything that set-up writes.
  private static final int FLAWS_FROM_SEQ = 30;

  private final Flaw flaw;
  private final List<JsonNode> events = new ArrayList<>();
  private final List<Channel> subscribers = new ArrayList<>();
  private final Map<String, String> resultsByKey = new HashMap<>();
  private final ObjectNode shapes = JSON.objectNode();
  private int total;

  FakeObject(Flaw flaw) {
    this.flaw = flaw;
  }

  synchronized String call(String method, JsonNode arguments, String key) {
    if (key == null || flaw == Flaw.FORGETS_KEYS) {
      return apply(method, arguments);
    }
    return resultsByKey.computeIfAbsent(key, _ -> apply(method, arguments));
  }

  private String apply(String method, JsonNode arguments) {
    return switch (method) {
      case "add" -> Integer.toString(total += arguments.required("by").intValue());
      case "get" -> Integer.toString(has(Flaw.READS_STALE, total) ? total - 1 : total);
      case "post" -> emit(arguments);
      case "history" -> history(arguments.required("limit").asInt());
      case "put" -> {
        shapes.set(arguments.required("id").asString(), arguments.required("shape"));
        yield emit(arguments);
      }
      case "snapshot" -> "{\"seq\":" + events.size() + ",\"shapes\":" + shapes + "}";
      default -> throw new IllegalArgumentException(method);
    };
  }

  private String history(int limit) {
    ArrayNode messages = JSON.arrayNode();
    for (int seq = Math.max(0, events.size() - limit) + 1; seq <= events.size(); seq++) {
      messages.addObject().put("seq", seq).setAll((ObjectNode) events.get(seq - 1));
    }
    return messages.toString();
  }

  private String emit(JsonNode data) {
    events.add(data);
    subscribers.removeIf(subscriber -> !subscriber.isActive());
    if (!has(Flaw.STOPS_DELIVERING, events.size())) {
      subscribers.forEach(subscriber -> deliver(subscriber, events.size()));
    }
    return "{\"seq\":" + events.size() + "}";
  }

  /** {@code after} is negative for a socket that starts from the present. */
  synchronized void subscribe(Channel subscriber, int after) {
    int from = after < 0 ? events.size() : after;
    send(subscriber, "{\"t\":\"hello\",\"seq\":" + from + "}");
    for (int seq = from + 1; seq <= events.size(); seq++) {
      deliver(subscriber, seq);
    }
    subscribers.add(subscriber);
  }

  private void deliver(Channel subscriber, int seq) {
    String frame = "{\"t\":\"event\",\"seq\":" + seq + ",\"data\":" + events.get(seq - 1) + "}";
    boolean victim =
        seq >= FLAWS_FROM_SEQ
            && seq % 10 == 0
            && subscribers.indexOf(subscriber) == subscribers.size() - 1;
    if (victim && flaw == Flaw.GARBLES_AN_EVENT_FOR_ONE) {
      send(subscriber, frame.replace(" ", " ?"));
    } else if (!victim || flaw != Flaw.SKIPS_AN_EVENT) {
      send(subscriber, frame);
    }
  }

  /** Always through the queue, so that frames leave in this order whichever thread sends them. */
  private static void send(Channel socket, String frame) {
    socket.eventLoop().execute(() -> socket.writeAndFlush(new TextWebSocketFrame(frame)));
  }

  private boolean has(Flaw suspected, int seq) {
    return flaw == suspected && seq >= FLAWS_FROM_SEQ;
  }
}
