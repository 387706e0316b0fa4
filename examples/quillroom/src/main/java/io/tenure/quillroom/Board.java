package io.tenure.quillroom;

import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.util.Map;

/** A whiteboard. A client takes a snapshot, and then follows the events after it. */
public final class Board extends DurableObject {
  public record Change(String id, Json shape) {}

  public record Snapshot(long seq, Map<String, Json> shapes) {}

  private final DurableMap<Json> shapes = map("shapes", Json.class);

  /** A null shape deletes, because that is what its event says to subscribers. */
  public Receipt put(String id, Json shape) {
    if (shape == null) {
      shapes.remove(id);
    } else {
      shapes.put(id, shape);
    }
    return new Receipt(emit(new Change(id, shape)));
  }

  public Receipt delete(String id) {
    return put(id, null);
  }

  @ReadOnly
  public Snapshot snapshot() {
    return new Snapshot(lastEvent(), shapes.all());
  }
}
