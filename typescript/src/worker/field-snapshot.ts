// What an instance's plain fields hold, nearest first. Two snapshots show whether a run has changed
// them. It stops after so many values, since a stranger's request may ask for it.

import { types } from "node:util";
import { StoredField } from "../fields.js";
import { ObjectSql } from "../sql.js";
import { Timer } from "./instance-timers.js";
import { hasPrivateFields, loweredValuesOf, privateValuesOf } from "./private-fields.js";
import type { Owner } from "./turn.js";
import { YjsCopy } from "./yjs-copy.js";

const MOST_VALUES = 10_000;

/** Each object gives so many at a time, so that a large one does not hide what lies beside it. */
const VALUES_AT_A_TIME = 32;

/** Reading an object's private fields takes as long as reading a few hundred values. */
const MOST_WITH_PRIVATE_FIELDS = 32;

export class FieldSnapshot {
  readonly #values: unknown[] = [];
  readonly #seen = new Set<object>();
  readonly #unread: Iterator<unknown>[] = [];
  #withPrivateFields = 0;

  constructor(
    readonly instance: object,
    private readonly owner: Owner,
  ) {
    this.#add(instance);
    for (let at = 0; at < this.#unread.length && this.#values.length < MOST_VALUES; at++) {
      this.#readSomeOf(this.#unread[at]!);
    }
  }

  isOutdated(): boolean {
    const [before, now] = [this.#values, new FieldSnapshot(this.instance, this.owner).#values];
    return before.length !== now.length || before.some((it, at) => !Object.is(it, now[at]));
  }

  #add(value: unknown): void {
    if (typeof value !== "object" || value === null || types.isProxy(value)) {
      this.#values.push(value);
    } else if (this.#isTenures(value)) {
      this.#values.push(undefined);
    } else {
      this.#values.push(Object.getPrototypeOf(value));
      if (!this.#seen.has(value)) {
        this.#seen.add(value);
        this.#unread.push(this.#valuesOf(value));
      }
    }
  }

  /** A change of such an object, as of a cell, sets the turn's mark anyway. */
  #isTenures(value: object): boolean {
    return (
      value === this.owner ||
      [StoredField, ObjectSql, Timer, YjsCopy].some((type) => value instanceof type) ||
      YjsCopy.holds(value)
    );
  }

  #readSomeOf(values: Iterator<unknown>): void {
    for (let count = 0; count < VALUES_AT_A_TIME; count++) {
      const next = values.next();
      if (next.done) {
        return;
      }
      this.#add(next.value);
    }
    this.#unread.push(values);
  }

  /** It runs no getter of the user's. */
  *#valuesOf(object: object): Iterator<unknown> {
    yield* loweredValuesOf(object);
    if (hasPrivateFields(object) && ++this.#withPrivateFields <= MOST_WITH_PRIVATE_FIELDS) {
      yield* privateValuesOf(object);
    }
    if (Array.isArray(object) || types.isTypedArray(object)) {
      yield object.length;
      yield* object as Iterable<unknown>;
    } else if (types.isMap(object) || types.isSet(object)) {
      yield object.size;
      for (const entry of object.entries()) {
        yield* entry;
      }
    } else if (types.isDate(object)) {
      yield object.getTime();
    } else {
      const keys = Object.keys(object);
      yield keys.length;
      for (const key of keys) {
        yield* [key, Object.getOwnPropertyDescriptor(object, key)!.value];
      }
    }
  }
}
