import { type ClientCall, DurableObject, keepsInstance, readOnly, Rejected } from "tenure-objects";

/** As in ../../Notes.java. */
export class Notes extends DurableObject {
  #last = this.cell("last", "");

  @readOnly
  echo({ text }: { text: string }) {
    return text;
  }

  write({ text }: { text: string }) {
    this.#last.set(text);
    return text;
  }

  protected override onText(socket: string, text: string) {
    this.sendText(socket, text.startsWith("w") ? this.write({ text }) : text);
  }
}

export class GuardedNotes extends Notes {
  #isLocked = this.cell("locked", false);

  protected override onClientCall({ isReadOnly }: ClientCall) {
    if (this.#isLocked.get() && !isReadOnly) throw new Rejected("locked");
  }
}

@keepsInstance()
export class KeptNotes extends Notes {}

export class TimedNotes extends KeptNotes {
  protected override onText(socket: string, text: string) {
    setImmediate(() => super.onText(socket, text));
  }
}

export class SharedNotes extends DurableObject<string> {
  #last = this.cell("last", "");

  write({ text }: { text: string }) {
    this.#last.set(text);
    this.emit(text);
  }

  protected override onText(_socket: string, text: string) {
    this.#last.set(text);
    this.sendText(this.openSockets(), text);
  }
}
