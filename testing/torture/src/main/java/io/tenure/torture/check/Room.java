package io.tenure.torture.check;

import io.tenure.torture.history.Json;
import io.tenure.torture.history.Request;
import tools.jackson.databind.JsonNode;

/** What the contract says about the events of chats and boards. */
final class Room {
  private Room() {}

  /** The event that a write makes. */
  static JsonNode eventOf(Request write) {
    return canonical(write.args());
  }

  /**
   * The part of a write's arguments, an event or a chat message that all three share. A delete has
   * no shape, or a null one.
   */
  static JsonNode canonical(JsonNode data) {
    var event = Json.object();
    for (String field : new String[] {"text", "author", "id", "shape"}) {
      if (data.hasNonNull(field)) {
        event.set(field, data.get(field));
      }
    }
    return event;
  }

  /** The number of the last event that the result of any of a room's methods reflects. */
  static long versionOf(JsonNode result) {
    if (result.isArray()) {
      return result.isEmpty() ? 0 : result.get(result.size() - 1).path("seq").asLong(-1);
    }
    return result.path("seq").asLong(-1);
  }
}
