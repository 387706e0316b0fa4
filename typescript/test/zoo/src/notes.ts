import { DurableObject, readOnly, Rejected, SqlError } from "tenure-objects";

/** SQL. */
export class Notes extends DurableObject {
  constructor() {
    super();
    this.sql.migrate(1, "CREATE TABLE notes (id INTEGER PRIMARY KEY, text TEXT NOT NULL UNIQUE)");
    this.sql.withdrawMigration(2).withdrawMigration(3, "CREATE TABLE replaced (id)");
  }

  add({ text, regrets }: { text: string; regrets?: boolean }) {
    try {
      const changed = this.sql.execute("INSERT INTO notes (text) VALUES (?)", text);
      if (regrets) {
        throw new Rejected("on second thought, no");
      }
      return changed;
    } catch (error) {
      if (error instanceof SqlError && error.isConstraintViolation) {
        return error.reason;
      }
      throw error;
    }
  }

  @readOnly
  query({ statement }: { statement: string }) {
    return this.sql.query<unknown>(statement);
  }

  @readOnly
  arrays({ statement }: { statement: string }) {
    const { columns, rows } = this.sql.queryArrays<number[]>(statement);
    return { columns, rows };
  }

  /** Adds each text in a savepoint within the last one's, and undoes all from `failsAt` on. */
  addNested({ texts, failsAt }: { texts: string[]; failsAt: string }): void {
    const [text, ...rest] = texts;
    try {
      this.sql.savepoint(() => {
        if (text !== undefined) {
          this.add({ text });
          this.addNested({ texts: rest, failsAt });
        }
        if (text === failsAt) {
          throw new RangeError();
        }
      });
    } catch (error) {
      if (!(error instanceof RangeError)) {
        throw error;
      }
    }
  }

  async addLate() {
    await this.sql.savepoint(async () => this.add({ text: "late" }));
  }

  roundTrip() {
    const values = [null, true, 7, 0.5, 2n ** 62n, "hé", new Uint8Array([1, 255]), Infinity];
    return values.map((value) => {
      const { copy } = this.sql.queryFirst("SELECT ? AS copy", value)!;
      return `${typeof copy} ${copy}`;
    });
  }
}
