import { OtherVersion } from "../errors.js";
import type { FieldDescription } from "../manifest.js";
import { failTurn, refusal } from "../worker/running.js";
import { readStored } from "./decode.js";
import { toStored } from "./encode.js";
import { complete, Contradiction, notesFor } from "./fit.js";

const KINDS: Record<string, string> = { c: "cell", m: "map", l: "log" };

/** Writes and reads the values of one cell, map or log, and holds them to its declared type. */
export class FieldType {
  /** Undefined if a compiled package hides the field's type. */
  #description: FieldDescription | undefined;
  #migrations: Map<number, (old: any) => unknown> | undefined;
  #version = 1;

  /** @param field its kind's letter and its name */
  constructor(readonly field: string) {}

  /** The first description holds, unless it has type parameters that a later one may fill in. */
  describe(description: FieldDescription | undefined): this {
    if (description && (!this.#description || this.#description.isGeneric)) {
      this.#description = description;
    }
    return this;
  }

  get isDescribed(): boolean {
    return this.#description !== undefined;
  }

  /** Code with the same fingerprint reads all that this writes. It is 0 if anything may be written. */
  get fingerprint(): number {
    return this.#description?.fingerprint ?? (this.#version > 1 ? this.#version : 0);
  }

  addMigration(version: number, convert: (old: any) => unknown): void {
    (this.#migrations ??= new Map()).set(version, convert);
    this.#version = Math.max(this.#version, version + 1);
  }

  /** A cast or an `any` may hide a value that could not be read again. */
  encode(value: unknown, what: string): string {
    // This also refuses a value that contains itself, which the check would follow for ever.
    const text = toStored(value, what, this.#version);
    const notes = this.#notesFor(value, "cannot store");
    return notes ? toStored(value, what, this.#version, notes) : text;
  }

  decode(text: string): unknown {
    const { value, version } = this.requireReadable(text);
    const convert = this.#migrations?.get(version);
    if (!convert || (value === undefined && this.#description?.takesUndefined)) {
      return value;
    }
    try {
      const converted = convert(value);
      toStored(converted, "a migration's result");
      this.#notesFor(converted, "has a migration that returns");
      return converted;
    } catch (error) {
      throw failTurn(error);
    }
  }

  /** This runs no migration, and so needs only the description. */
  requireReadable(text: string): { value: unknown; version: number } {
    const { value, version, notes } = readStored(text);
    const table = this.#description?.shapes[version];
    const written = Math.max(this.#version, this.#description?.version ?? 1);
    if (!table && version !== written && !this.#migrations?.has(version)) {
      throw this.#unreadable(`of version ${version}, from which this code has no migration`);
    }
    const why = table && complete(value, notes, table);
    if (why) {
      const migration =
        version === this.#description!.version
          ? `add .migrate(${version}, (old: Former) => …)`
          : `have .migrate(${version}, …) take it`;
      const advice = why.advice ? `${why.advice}, or else ${migration}` : migration;
      throw this.#unreadable(`that is not of its declared type: ${why}; ${advice}`);
    }
    return { value, version };
  }

  #notesFor(value: unknown, deed: string) {
    const table = this.#description?.shapes[this.#description.version];
    const notes = table && notesFor(value, table);
    if (notes instanceof Contradiction) {
      const why = notes.advice ? `${notes}; ${notes.advice}` : notes;
      throw refusal(`${this.title} ${deed} a value that is not of its declared type: ${why}`);
    }
    return notes;
  }

  #unreadable(why: string): OtherVersion {
    return failTurn(new OtherVersion(`${this.title} holds a value ${why}`));
  }

  get title(): string {
    return `the ${KINDS[this.field[0]!]} '${this.field.slice(1)}'`;
  }
}
