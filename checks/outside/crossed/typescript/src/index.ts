import { SqlError } from "tenure-objects";
import { hashCode, Ledger, newInstance } from "./ledger.js";
import { MIGRATIONS } from "./release.js";

/** It has no plain field, so that waiting calls can share a trip. Each turn counts as an instance. */
export class ScriptCells extends Ledger {
  #entries = this.log<string>("entries");
  #ballast = this.cell("ballast", "");

  protected instance() {
    return newInstance();
  }

  protected append(entry: string) {
    this.#entries.append(entry);
  }

  protected count() {
    return this.#entries.size();
  }

  protected range(from: number, to: number) {
    return this.#entries.range(from, to);
  }

  protected setBallast(pad: string) {
    this.#ballast.set(pad);
  }
}

/** Does what JavaSql.java does. */
export class ScriptSql extends Ledger {
  #instance = newInstance();

  constructor() {
    super();
    MIGRATIONS.forEach((script, i) => this.sql.migrate(i + 1, script));
  }

  protected instance() {
    return this.#instance;
  }

  protected append(entry: string) {
    this.sql.execute("INSERT INTO entries (entry) VALUES (?)", entry);
    if ((hashCode(entry) & 7) !== 0) return;
    try {
      this.sql.execute("INSERT INTO entries (entry) VALUES ('undone - - -'), (NULL)");
    } catch (error) {
      if (!(error instanceof SqlError && error.isConstraintViolation)) throw error;
    }
  }

  protected count() {
    return this.sql.queryFirst<{ n: number }>("SELECT coalesce(max(n), 0) AS n FROM entries")!.n;
  }

  protected range(from: number, to: number) {
    const query = "SELECT entry FROM entries WHERE n > ? AND n <= ? ORDER BY n";
    return this.sql.query<{ entry: string }>(query, from, to).map((row) => row.entry);
  }

  protected setBallast(pad: string) {
    const times = pad.length % 16 === 0 ? 200 : 1;
    this.sql.execute("REPLACE INTO ballast (id, pad) VALUES (1, ?)", pad.repeat(times));
  }
}
