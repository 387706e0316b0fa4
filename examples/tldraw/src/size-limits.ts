import type { Sql } from "tenure-objects";

/** A change in tldraw's protocol, by the ids of its records. */
export type Diff = Record<string, [type: "put" | "patch" | "remove", content?: object]>;

const MIB = 1024 * 1024;

/** A row may take 2 MiB, with its id. */
const MOST_RECORD_BYTES = 2 * MIB - 8192;

/** One turn saves a change, passes it on, and may send it back, all within 16 MiB. */
const MOST_CHANGE_BYTES = 4 * MIB;

/** One turn sends the whole drawing to a newcomer. */
const MOST_DRAWING_BYTES = 12 * MIB;

/**
 * Judges a change before tldraw applies it. A turn that passed one of Tenure's limits would end the
 * instance, and its author would connect and send the same change again, for ever.
 */
export class SizeLimits {
  readonly #sql: Sql;

  /** The drawing is no larger. It is measured again whenever this passes the limit. */
  #drawingBytes = Infinity;

  constructor(sql: Sql) {
    this.#sql = sql;
  }

  /** Returns why the change is refused, or undefined. */
  objectionTo(diff: Diff): string | undefined {
    let addedBytes = 0;
    for (const [id, [type, content]] of Object.entries(diff)) {
      if (type !== "remove") {
        const bytes = Buffer.byteLength(JSON.stringify(content));
        if (bytes + (type === "patch" ? this.#bytesOf(id) : 0) > MOST_RECORD_BYTES) {
          return "A shape or an inline file may take 2 MiB";
        }
        addedBytes += bytes;
      }
    }
    if (addedBytes > MOST_CHANGE_BYTES) {
      return "One change may take 4 MiB";
    }

    this.#drawingBytes += addedBytes;
    if (addedBytes > 0 && this.#drawingBytes > MOST_DRAWING_BYTES) {
      this.#drawingBytes = this.#measure("") + addedBytes;
      return this.#drawingBytes > MOST_DRAWING_BYTES ? "A drawing may take 12 MiB" : undefined;
    }
    return undefined;
  }

  #bytesOf(id: string): number {
    return this.#measure("WHERE id = ?", id);
  }

  /** Each record is sent under its id. */
  #measure(filter: string, ...values: string[]): number {
    const query = `SELECT total(length(state) + length(id) + 16) AS bytes FROM documents ${filter}`;
    return this.#sql.query<{ bytes: number }>(query, ...values)[0]!.bytes;
  }
}
