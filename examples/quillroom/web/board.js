/**
 * A page's copy of a board. Edits show at once, and are saved in the background, so drawing
 * carries on during a failover. It knows nothing of the DOM.
 */
export class SharedBoard {
  #object;
  #handlers;
  #subscription;
  #presence;
  /** The shapes as of event number #seq. */
  #saved = new Map();
  #seq = 0;
  /** This page's latest edit of each shape, until the event that it caused has come back. */
  #edits = new Map();

  constructor(object, handlers) {
    this.#object = object;
    this.#handlers = handlers;
    this.#follow().catch(handlers.onError);
  }

  /** A null shape deletes. */
  put(id, shape) {
    const edit = this.#edits.get(id) ?? {};
    this.#edits.set(id, Object.assign(edit, { shape, isSent: false, seq: Infinity }));
    this.#show(id);
    if (edit.sentMs === undefined) {
      void this.#save(id, edit);
    }
  }

  setPresence(data) {
    this.#presence = data;
    this.#subscription?.setPresence(data);
  }

  /** How long the oldest unanswered call has waited. */
  waitingMs() {
    const now = performance.now();
    return Math.max(0, ...[...this.#edits.values()].map((edit) => now - (edit.sentMs ?? now)));
  }

  /** One call at a time for each shape, so that an older version cannot overtake a newer. */
  async #save(id, edit) {
    let seq = 0;
    while (!edit.isSent) {
      Object.assign(edit, { isSent: true, sentMs: performance.now() });
      try {
        ({ seq } = await this.#object.call("put", { id, shape: edit.shape }));
      } catch (error) {
        this.#handlers.onError(error);
      }
    }
    Object.assign(edit, { seq, sentMs: undefined });
    this.#dropConfirmedEdits();
  }

  /** Takes a snapshot and then the events after it, and starts again if any are missed. */
  async #follow() {
    for (;;) {
      const { seq, shapes } = await this.#object.read("snapshot");
      const before = this.#saved;
      this.#saved = new Map(Object.entries(shapes));
      this.#seq = seq;
      new Set([...before.keys(), ...this.#saved.keys()]).forEach((id) => this.#show(id));
      this.#dropConfirmedEdits();

      this.#subscription = this.#object.subscribe({
        after: seq,
        generation: this.#subscription?.generation,
        onEvent: (change, seq) => this.#apply(change, seq),
        onReset: () => this.#subscription.close(),
        onPresence: this.#handlers.onPresence,
        onConnection: this.#handlers.onConnection,
      });
      this.#subscription.setPresence(this.#presence);
      await this.#subscription.closed;
    }
  }

  #apply({ id, shape }, seq) {
    if (shape === null) {
      this.#saved.delete(id);
    } else {
      this.#saved.set(id, shape);
    }
    this.#seq = seq;
    this.#show(id);
    this.#dropConfirmedEdits();
  }

  #dropConfirmedEdits() {
    for (const [id, edit] of this.#edits) {
      if (edit.seq <= this.#seq) {
        this.#edits.delete(id);
        this.#show(id);
      }
    }
  }

  #show(id) {
    const edit = this.#edits.get(id);
    this.#handlers.onShape(id, edit ? edit.shape : this.#saved.get(id), edit === undefined);
  }
}
