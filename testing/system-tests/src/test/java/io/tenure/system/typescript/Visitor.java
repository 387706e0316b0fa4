package io.tenure.system.typescript;

import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import java.util.Map;

/** A Java object that sends a message to one in TypeScript. */
public final class Visitor extends DurableObject {
  public void sendNote(Json text) {
    object("patient", "other").send("note", Map.of("text", text));
  }
}
