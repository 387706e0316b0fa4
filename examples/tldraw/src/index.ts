import { SQLiteSyncStorage, TLSocketRoom, type TLSyncSqliteWrapper } from "@tldraw/sync-core";
import { type Connection, DurableObject, keepsInstance, Rejected, type Sql } from "tenure-objects";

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

  protected override onConnect({ socket, isRaw, isReadOnly }: Connection) {
    if (!isRaw) {
      throw new Rejected("connect to /v1/raw/drawing/NAME");
    }
    // The storage creates its tables, which a constructor may not do.
    this.#room ??= new TLSocketRoom({ storage: new SQLiteSyncStorage({ sql: wrapperOf(this.sql) }) });
    this.#room.handleSocketConnect({
      sessionId: socket,
      isReadonly: isReadOnly,
      socket: {
        readyState: 1,
        send: (text) => this.sendText(socket, text),
        close: (code, reason) => this.closeSocket(socket, code, reason),
      },
    });
  }

  protected override onText(socket: string, text: string) {
    this.#room?.handleSocketMessage(socket, text);
  }

  protected override onSocketClose(socket: string) {
    this.#room?.handleSocketClose(socket);
  }
}
