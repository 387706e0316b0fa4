import { Rejected } from "../errors.js";
import { failTurn, refusal } from "./running.js";
import { type Owner, type Turn, turnOf } from "./turn.js";

interface YjsTransaction {
  origin: unknown;
  _needFormattingCleanup?: boolean;
}

/** As much of a `Y.Doc` as is used here. */
export interface YjsDoc {
  clientID: number;
  store: { pendingStructs: unknown; pendingDs: unknown };
  transact(work: () => void, origin?: unknown): unknown;
  on(event: "update", listener: (update: Uint8Array, origin: unknown) => void): unknown;
  on(event: "afterTransaction", listener: (transaction: YjsTransaction) => void): unknown;
}

/** The same for the package `yjs`. */
export interface YjsModule<Doc extends YjsDoc> {
  Doc: new () => Doc;
  applyUpdate(doc: NoInfer<Doc>, update: Uint8Array): void;
}

/**
 * An instance's copy of its room's document. The host has the stored one, which editors change
 * without this process. So the copy catches up before each method, and sends each change at once.
 */
export class YjsCopy {
  static readonly #docs = new WeakSet<object>();

  readonly doc: YjsDoc;

  /** How far it has got, as the host has said. The first field is the room's last event. */
  #position: string[] = [];

  #isRetired = false;

  constructor(
    private readonly owner: Owner,
    private readonly yjs: YjsModule<YjsDoc>,
  ) {
    this.doc = new yjs.Doc();
    YjsCopy.#docs.add(this.doc);
    this.doc.on("update", (update, origin) => origin === this || this.#save(update));
    this.doc.on("afterTransaction", (transaction) => {
      if (transaction.origin === this) {
        // Yjs would now tidy away spare format marks, which is an edit, even in a read.
        transaction._needFormattingCleanup = false;
      } else {
        this.#refuseGaps();
      }
    });
    this.catchUp();
    // Yjs gives up a client id on meeting what others have written under it, so this comes last.
    const [author] = turnOf(owner).ask("yjs", "author");
    if (author !== undefined) {
      this.doc.clientID = Number(author);
    }
    owner.beforeMethod = () => this.#isRetired || this.catchUp();
  }

  /** Whether this is a room's document, or one of its shared types. */
  static holds(value: object): boolean {
    const doc = Object.getOwnPropertyDescriptor(value, "doc")?.value as object;
    const isShared = Object.hasOwn(value, "_item") && YjsCopy.#docs.has(doc);
    return isShared || YjsCopy.#docs.has(value);
  }

  /** The room is being deleted. */
  retire(): void {
    this.#isRetired = true;
  }

  catchUp(): void {
    const turn = turnOf(this.owner);
    if (this.#position[0] === String(turn.lastEvent)) {
      return;
    }
    const updates = turn.ask("yjs", "since", ...this.#position);
    this.#reach(updates.splice(0, 3), turn);
    // Yjs takes this for a peer's change, as it must, or it would keep its cached indexes.
    this.doc.transact(() => {
      updates.forEach((update) => this.yjs.applyUpdate(this.doc, Buffer.from(update, "base64")));
    }, this);
  }

  /** Yjs puts aside what rests on something missing. Only this copy would ever have that. */
  #refuseGaps(): void {
    if (this.doc.store.pendingStructs || this.doc.store.pendingDs) {
      turnOf(this.owner).tell("changed");
      throw failTurn(new Rejected("bad_update", "an update rests on another that the room lacks"));
    }
  }

  #save(update: Uint8Array): void {
    const turn = turnOf(this.owner);
    if (this.#isRetired) {
      throw refusal("this Y.Doc is no longer the room's; call this.document(Y) again");
    }
    const base64 = Buffer.from(update).toString("base64");
    this.#reach(turn.ask("yjs", "apply", base64, this.doc.clientID), turn);
  }

  #reach(position: string[], turn: Turn): void {
    this.#position = position;
    turn.lastEvent = Number(position[0]);
  }
}
