import { DurableObject, type Json, readOnly } from "tenure-objects";

interface Change {
  id: string;
  shape: Json;
}

/** A whiteboard. A client takes a snapshot, and then follows the events after it. */
export class Board extends DurableObject<Change> {
  #shapes = this.map<Json>("shapes");

  /** A null shape deletes, because that is what its event says to subscribers. */
  put({ id, shape }: Change) {
    if (shape === null) {
      this.#shapes.delete(id);
    } else {
      this.#shapes.set(id, shape);
    }
    return { seq: this.emit({ id, shape }) };
  }

  delete({ id }: { id: string }) {
    return this.put({ id, shape: null });
  }

  @readOnly
  snapshot() {
    return {
      seq: this.lastEvent(),
      shapes: Object.fromEntries(this.#shapes.all()),
    };
  }
}
