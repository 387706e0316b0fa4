import { SQLiteSyncStorage, TLSocketRoom, type TLSyncSqliteWrapper } from "@tldraw/sync-core";
import { type Connection, DurableObject, keepsInstance, Rejected, type Sql } from "tenure-objects";
import { type Diff, SizeLimits } from "./size-limits.js";

export { Upload } from "./upload.js";

/** Gives an object's database the shape that tldraw's storage takes. */
function wrapperOf(sql: Sql): TLSyncSqliteWrapper {
  return {
    exec: (text) => sql.execute(text),
    transaction: (work) => sql.savepoint(work),
    prepare: (text) => ({
      all: (...values) => sql.query(text, ...values),
      iterate: (...values) => sql.query<never>(text, ...values).values(),
      run: (...values) => sql.execute(text, ...values),
    }),
  };
}

/** One drawing. tldraw keeps its sessions in fields, and sends changes from timers. */
@keepsInstance()
export class Drawing extends DurableObject {
  #room: TLSocketRoom | undefined;
  #unsent: { text: string; sockets: string[] } | undefined;

  protected override onConnect({ socket, isRaw, isReadOnly }: Connection) {
    if (!isRaw) {
      throw new Rejected("connect to /v1/raw/drawing/NAME");
    }
    // The storage creates its tables, which a constructor may not do.
    this.#room ??= this.#openRoom();
    this.#room.handleSocketConnect({
      sessionId: socket,
      isReadonly: isReadOnly,
      socket: {
        readyState: 1,
        send: (text) => this.#send(socket, text),
        close: (code, reason) => {
          this.#flush();
          this.closeSocket(socket, code, reason);
        },
      },
    });
  }

  protected override onText(socket: string, text: string) {
    this.#room?.handleSocketMessage(socket, text);
  }

  protected override onSocketClose(socket: string) {
    this.#room?.handleSocketClose(socket);
  }

  #openRoom(): TLSocketRoom {
    const limits = new SizeLimits(this.sql);
    return new TLSocketRoom({
      storage: new SQLiteSyncStorage({ sql: wrapperOf(this.sql) }),
      onAfterReceiveMessage: ({ sessionId, stringified }) => {
        const { diff } = JSON.parse(stringified) as { diff?: Diff };
        const objection = diff && limits.objectionTo(diff);
        if (objection) {
          // tldraw's client shows an error, and does not connect again.
          this.#room!.closeSession(sessionId, objection);
        }
      },
    });
  }

  /** tldraw sends a change to each viewer in turn. Sent to all at once, it counts only once. */
  #send(socket: string, text: string) {
    if (this.#unsent?.text !== text) {
      this.#flush();
      this.#unsent = { text, sockets: [] };
      queueMicrotask(() => this.#flush());
    }
    this.#unsent.sockets.push(socket);
  }

  #flush() {
    if (this.#unsent) {
      this.sendText(this.#unsent.sockets, this.#unsent.text);
      this.#unsent = undefined;
    }
  }
}
