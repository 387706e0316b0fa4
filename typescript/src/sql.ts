import { describeValue } from "./values/encode.js";
import { refusal } from "./worker/running.js";
import { type Owner, turnOf } from "./worker/turn.js";

/** What a column holds. An integer is a `bigint` only if a `number` could not hold it exactly. */
export type SqlValue = null | number | bigint | string | Uint8Array;

/** A boolean is bound as 1 or 0. */
type Bound = SqlValue | boolean;

type AnyRow = Record<string, SqlValue>;

/** What a statement gave, by position. */
export interface SqlRows<Row = SqlValue[]> {
  /** Their names need not differ. */
  columns: string[];
  rows: Row[];
  /** How many rows the statement inserted, updated or deleted. */
  changedRows: number;
}

/** An object's own SQLite database. The turn is the transaction. */
export interface Sql {
  /**
   * Runs a statement, with a value for each `?`. Without values, the text may have several.
   *
   * @returns how many rows the last statement inserted, updated or deleted
   * @throws {SqlError} if a statement fails. The turn may catch this and go on
   */
  execute(statement: string, ...values: Bound[]): number;
  /** Runs a statement, and gives its rows by their columns' names. `Row` is not checked. */
  query<Row = AnyRow>(statement: string, ...values: Bound[]): Row[];
  /** The same, for the first row. */
  queryFirst<Row = AnyRow>(statement: string, ...values: Bound[]): Row | undefined;
  /** Runs any one statement, and gives its rows as arrays. This is what a query builder needs. */
  queryArrays<Row extends SqlValue[] = SqlValue[]>(
    statement: string,
    ...values: Bound[]
  ): SqlRows<Row>;
  /**
   * Runs the work, and undoes its statements if it throws. The turn may catch that and go on.
   * Savepoints can be nested. Only SQL is undone, and not cells, events, messages or calls.
   *
   * The work may not be `async`. Around such work, run `SAVEPOINT` and `RELEASE` as statements.
   */
  savepoint<T>(work: () => T): T;
  /**
   * Declares a script that each object's database gets once, before its next use. Call this in the
   * constructor, with versions that count up from 1, and never change a script that has run.
   */
  migrate(version: number, script: string): Sql;
  /** The same, but code that lacks this migration fails instead of using the changed database. */
  migrateBreaking(version: number, script: string): Sql;
  /**
   * Takes the place of a migration that was wrong, and may have run in some databases. Those stay in
   * use as they are. The others get the replacement, or skip this version if there is none.
   */
  withdrawMigration(version: number, replacement?: string): Sql;
}

export class ObjectSql implements Sql {
  readonly #owner: Owner;

  constructor(owner: Owner) {
    this.#owner = owner;
  }

  execute(statement: string, ...values: Bound[]): number {
    return Number(this.#run(statement, values, 0)[0]);
  }

  query<Row>(statement: string, ...values: Bound[]): Row[] {
    return this.#rows(this.#run(statement, values, Number.MAX_SAFE_INTEGER)) as Row[];
  }

  queryFirst<Row>(statement: string, ...values: Bound[]): Row | undefined {
    return this.#rows(this.#run(statement, values, 1))[0] as Row | undefined;
  }

  queryArrays<Row>(statement: string, ...values: Bound[]): SqlRows<Row> {
    const answer = this.#run(statement, values, Number.MAX_SAFE_INTEGER);
    const columns = columnsIn(answer);
    const rows: SqlValue[][] = [];
    for (let at = 2 + columns.length; at < answer.length;) {
      rows.push(columns.map(() => valueIn(answer[at++]!)));
    }
    return { columns, rows: rows as Row[], changedRows: Number(answer[0]) };
  }

  /** Its steps need no answer, so they travel with the next statement or with the turn's end. */
  savepoint<T>(work: () => T): T {
    turnOf(this.#owner).tell("savepoint", "SET");
    let result: T;
    try {
      result = work();
    } catch (error) {
      turnOf(this.#owner).tell("savepoint", "UNDO");
      throw error;
    } finally {
      turnOf(this.#owner).tell("savepoint", "RELEASE");
    }
    if (result instanceof Promise) {
      throw refusal("a savepoint's work may not be async; run SAVEPOINT and RELEASE as statements");
    }
    return result;
  }

  migrate(version: number, script: string): Sql {
    turnOf(this.#owner).tell("migrate", false, version, script);
    return this;
  }

  migrateBreaking(version: number, script: string): Sql {
    turnOf(this.#owner).tell("migrate", true, version, script);
    return this;
  }

  withdrawMigration(version: number, replacement = ""): Sql {
    turnOf(this.#owner).tell("withdrawMigration", version, replacement);
    return this;
  }

  #run(statement: string, values: Bound[], mostRows: number): string[] {
    return turnOf(this.#owner).ask("sql", statement, values.map(fieldOf), mostRows);
  }

  #rows(answer: string[]): AnyRow[] {
    const columns = columnsIn(answer);
    const twice = columns.find((column, index) => columns.indexOf(column) !== index);
    if (twice !== undefined) {
      // The statement may have written, and code that catches this would take it for undone.
      throw refusal(`two columns are named '${twice}'; use AS, or queryArrays`);
    }
    const emptyRow: AnyRow = Object.fromEntries(columns.map((column) => [column, null]));
    const rows: AnyRow[] = [];
    for (let at = 2 + columns.length; at < answer.length;) {
      const row = { ...emptyRow };
      for (const column of columns) {
        row[column] = valueIn(answer[at++]!);
      }
      rows.push(row);
    }
    return rows;
  }
}

/** An answer has the changed rows, the number of columns, their names, and then all values. */
function columnsIn(answer: string[]): string[] {
  return answer.slice(2, 2 + Number(answer[1]));
}

function fieldOf(value: Bound, index: number): string {
  if (value === null) {
    return "n";
  } else if (typeof value === "string") {
    return `s${value}`;
  } else if (typeof value === "boolean" || Number.isSafeInteger(value)) {
    return `i${Number(value)}`;
  } else if (typeof value === "number" && !Number.isNaN(value)) {
    return `d${value}`;
  } else if (typeof value === "bigint" && BigInt.asIntN(64, value) === value) {
    return `i${value}`;
  } else if (value instanceof Uint8Array) {
    return `b${Buffer.from(value).toString("base64")}`;
  }
  const kind = typeof value === "bigint" ? "larger than 64 bits" : describeValue(value);
  throw refusal(`SQL cannot take the statement's value ${index + 1}: it is ${kind}`);
}

function valueIn(field: string): SqlValue {
  const text = field.slice(1);
  switch (field[0]) {
    case "i":
      return Number.isSafeInteger(Number(text)) ? Number(text) : BigInt(text);
    case "d":
      return Number(text);
    case "s":
      return text;
    case "b":
      return new Uint8Array(Buffer.from(text, "base64"));
    default:
      return null;
  }
}
