// As Diary.java, and a kept instance beside it.
import { type Alarm, DurableObject, keepsInstance, readOnly } from "tenure-objects";

const SCHEMA = "CREATE VIRTUAL TABLE notes USING fts5(text); CREATE TABLE codes AS SELECT hex(randomblob(8)) AS code";

export class Journal extends DurableObject {
  #charges = this.cell("charges", 0);

  constructor() {
    super();
    this.sql.migrate(1, SCHEMA);
  }

  add({ id, text }: { id: number; text: string }): void { this.sql.execute("INSERT INTO notes (rowid, text) VALUES (?, ?)", id, text); }
  remove({ id }: { id: number }): void { this.sql.execute("DELETE FROM notes WHERE rowid = ?", id); }
  verify(): void { this.sql.execute("INSERT INTO notes (notes) VALUES ('integrity-check')"); }
  @readOnly found(): number[] { return this.sql.query<{ id: number }>("SELECT rowid AS id FROM notes('common') ORDER BY 1").map(it => it.id); }
  @readOnly code(): string { return this.sql.query<{ code: string }>("SELECT code FROM codes")[0]!.code; }

  charge(): number { this.#charges.set(this.#charges.get() + 1); return this.#charges.get(); }
  @readOnly charges(): number { return this.#charges.get(); }
  bill(): void { this.setAlarm("bill", this.now()); }

  protected override onAlarm(alarm: Alarm) {
    this.object("journal", `${this.name}.card`).independently("charge").call("charge");
    if (alarm.attempt < 3) throw new Error("not yet");
    this.charge();
  }
}

@keepsInstance()
export class Kept extends Journal {
  #runs = 0;
  runs(): number { return ++this.#runs; }
}
