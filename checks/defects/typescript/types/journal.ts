import { DurableObject, readOnly, YjsRoom } from "tenure-objects";
import * as Y from "yjs";

export class Journal extends DurableObject {
  #odd = this.cell<{ at: Date; big: bigint; tags: Set<string>; bytes: Uint8Array }>("odd");
  #pages = this.map<string>("pages");

  constructor() {
    super();
    this.sql.migrate(1, "CREATE TABLE lines (text TEXT)");
    // NEXT MIGRATION
  }

  add({ text }: { text: string }) {
    this.#odd.set({ at: new Date(5), big: 2n ** 70n, tags: new Set([text]), bytes: Uint8Array.of(255) });
    this.#pages.set(text, text);
    this.sql.execute("INSERT INTO lines (text) VALUES (?)", text);
  }

  @readOnly
  show() {
    const odd = this.#odd.get();
    return `${odd?.at.getTime()} ${odd?.big} ${[...(odd?.tags ?? [])]} ${odd?.bytes[0]} ${JSON.stringify(this.sql.query("SELECT * FROM lines"))}`;
  }
}

export class Note extends YjsRoom {
  append({ text }: { text: string }) {
    const body = this.document(Y).getText("text");
    body.insert(body.length, text);
  }

  @readOnly
  text() {
    return this.document(Y).getText("text").toString();
  }
}
