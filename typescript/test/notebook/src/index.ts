import {
  type ClientCall,
  type Connection,
  type Integer,
  keepsInstance,
  readOnly,
  Rejected,
  YjsRoom,
} from "tenure-objects";
import * as Y from "yjs";

/** Reads and edits its document, and runs no code for an editor's change. */
export class Sheet extends YjsRoom {
  /** It is taken once, and must still have every later edit. */
  readonly #notes = this.document(Y).getText("notes");

  append({ text, times = 1, regrets }: { text: string; times?: Integer; regrets?: boolean }) {
    this.#notes.insert(this.#notes.length, text.repeat(times));
    if (regrets) {
      throw new Rejected("on second thought, no");
    }
    return this.lastEvent();
  }

  @readOnly
  notes() {
    return this.#notes.toString();
  }

  @readOnly
  copy() {
    return Y.encodeStateAsUpdate(this.document(Y));
  }

  @readOnly
  appendInARead() {
    this.#notes.insert(0, "x");
  }

  /** Stands in for a document that takes long to build. */
  @readOnly
  compute({ millis }: { millis: number }) {
    const { user, system } = process.cpuUsage();
    const usedMillis = () => {
      const used = process.cpuUsage({ user, system });
      return (used.user + used.system) / 1000;
    };
    while (usedMillis() < millis);
    return process.pid;
  }

  paste({ update }: { update: Uint8Array }) {
    Y.applyUpdate(this.document(Y), update);
  }

  embed({ bytes }: { bytes: Integer }) {
    this.document(Y).getMap("files").set("file", new Uint8Array(bytes));
  }

  erase() {
    this.deleteObject();
    return this.document(Y).getText("notes").toString();
  }
}

/** Admits its editors, and judges their changes. */
export class Note extends YjsRoom {
  #sockets = this.map<string>("sockets");
  #edits = this.log<number>("edits", 10);

  protected override onConnect({ socket, parameters }: Connection) {
    if (parameters.user === undefined) {
      throw new Rejected("say who you are");
    }
    this.#sockets.set(parameters.user, socket);
    this.sendTo(socket, "a Yjs client cannot read this");
  }

  protected override onEdit() {
    if (this.document(Y).getText("notes").toString().includes("rude")) {
      throw new Rejected("mind your language");
    }
    this.#edits.append(this.latestEdit().length);
  }

  append({ text }: { text: string }) {
    const notes = this.document(Y).getText("notes");
    notes.insert(notes.length, text);
  }

  @readOnly
  copy() {
    return Y.encodeStateAsUpdate(this.document(Y));
  }

  @readOnly
  editSizes() {
    return this.#edits.last(10);
  }

  remove({ user }: { user: string }) {
    this.closeSocket(this.#sockets.get(user)!, "removed", "you have been removed");
  }

  erase() {
    this.deleteObject();
  }
}

/** It has no onEdit, and lets a viewer only read. */
export class GuardedSheet extends Sheet {
  protected override onClientCall({ isReadOnly }: ClientCall) {
    if (!isReadOnly && this.caller()?.subject === "viewer") {
      throw new Rejected("a viewer may only read");
    }
  }
}

/** Its instance outlives a turn that it rejects. */
@keepsInstance()
export class KeptNote extends Note {}

/** No client may change it once its document says that it is locked. */
export class Contract extends Sheet {
  protected override onClientCall({ isReadOnly }: ClientCall) {
    if (!isReadOnly && this.document(Y).getMap("meta").get("locked")) {
      throw new Rejected("this contract is locked");
    }
  }
}

/** Reads and edits by index, and counts the changes that Yjs says are a peer's. */
export class Board extends YjsRoom {
  readonly #notes = this.document(Y).getText("notes");
  readonly #cards = this.document(Y).getArray<number>("cards");
  #editsOfPeers = 0;

  constructor() {
    super();
    this.#cards.observe((_, { local }) => (this.#editsOfPeers += local ? 0 : 1));
  }

  protected override onEdit() {}

  write({ at, text }: { at: Integer; text: string }) {
    this.#notes.insert(at, text);
  }

  removeCard({ at }: { at: Integer }) {
    this.#cards.delete(at);
  }

  @readOnly
  card({ at }: { at: Integer }) {
    return this.#cards.get(at) ?? null;
  }

  @readOnly
  content() {
    return { notes: this.#notes.toString(), cards: this.#cards.toArray() };
  }

  @readOnly
  editsOfPeers() {
    return this.#editsOfPeers;
  }
}

/** Judges each change by the text that it holds in a field. */
@keepsInstance()
export class PoliteSheet extends Sheet {
  #refusals = 0;

  protected override onEdit() {
    if (this.notes().includes("rude")) {
      throw new Rejected("mind your language");
    }
  }

  refuse() {
    throw new Rejected(`refusal ${++this.#refusals}`);
  }
}

/** Lets the user "viewer" only follow. */
export class Gallery extends Sheet {
  #viewers = this.map<true>("viewers");

  protected override onConnect({ socket, parameters }: Connection) {
    if (parameters.user === "viewer") {
      this.#viewers.set(socket, true);
    }
  }

  protected override onEdit() {
    if (this.#viewers.has(this.callingSocket()!)) {
      throw new Rejected("a viewer may only read");
    }
  }
}
