import { OtherVersion } from "../errors.js";
import type { FieldDescription } from "../manifest.js";
import { failTurn, refusal } from "../worker/running.js";
import { fromStored } from "./decode.js";
import { toStored } from "./encode.js";
import { contradictionIn } from "./shape.js";

const KINDS: Record<string, string> = { c: "cell", m: "map", l: "log" };

/** Writes and reads the values of one cell, map or log, and holds them to its declared type. */
export class FieldType {
  /** Several if patterns overlap, and none if the build could not tell the field's name. */
  readonly #candidates: FieldDescription[];

  /** @param field its kind's letter and its name */
  constructor(
    readonly field: string,
    declared: ReadonlyMap<RegExp, FieldDescription>,
  ) {
    this.#candidates = [...declared].filter(([name]) => name.test(field)).map(([, each]) => each);
  }

  /** Code with the same fingerprint reads all that this writes. It is 0 if anything may be written. */
  get fingerprint(): number {
    return this.#candidates.reduce((sum, each) => sum + each.fingerprint, 0);
  }

  /** A cast or an `any` may hide a value that could not be read again. */
  encode(value: unknown, what: string): string {
    const text = toStored(value, what);
    const why = this.#contradictionIn(value);
    if (why) {
      throw refusal(
        `${this.#title()} cannot store a value that is not of its declared type: ${why}`,
      );
    }
    return text;
  }

  decode(text: string): unknown {
    const value = fromStored(text);
    const why = this.#contradictionIn(value);
    if (why) {
      const detail = `${this.#title()} holds a value that is not of its declared type: ${why}`;
      throw failTurn(new OtherVersion(`${detail}; declare the former type too, as in Old | New`));
    }
    return value;
  }

  #contradictionIn(value: unknown): string | undefined {
    const all = this.#candidates.map(({ shapes }) => contradictionIn(value, shapes));
    return all.includes(undefined) ? undefined : all[0];
  }

  #title(): string {
    return `the ${KINDS[this.field[0]!]} '${this.field.slice(1)}'`;
  }
}
