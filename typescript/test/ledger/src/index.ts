import { DurableObject } from "tenure-objects";

/** Its name is like "ann:2026-01", and its constructor throws for one without a colon. */
export class Ledger extends DurableObject {
  readonly #year = this.name.split(":")[1]!.slice(0, 4);

  constructor() {
    super();
    this.sql.migrate(1, "CREATE TABLE entries (year)");
  }

  add() {
    return this.sql.execute("INSERT INTO entries (year) VALUES (?)", this.#year);
  }
}
