// All that an instance's plain fields hold. Two snapshots can prove that a run has left them as they
// were. One that meets something unreadable, such as a closure, or too many values, proves nothing.

import { types } from "node:util";
import { StoredField } from "../fields.js";
import { ObjectSql } from "../sql.js";
import { Timer } from "./instance-timers.js";
import { loweredValuesOf, privateValuesOf } from "./private-fields.js";
import type { Owner } from "./turn.js";
import { YjsCopy } from "./yjs-copy.js";

/** A stranger's request may ask for a snapshot, so it has to be cheap. */
const MOST_VALUES = 10_000;

/** Reading an object's `#fields` takes as long as reading so many values. */
const COST_OF_PRIVATE_FIELDS = 200;

/** The engine's classes whose whole state can be read. */
const READABLE = new Set<unknown>(
  [Object, Array, Map, Set, Date, RegExp, Uint8Array, Buffer, TextEncoder].map(
    (type) => type.prototype as unknown,
  ),
);

export class FieldSnapshot {
  readonly #values: unknown[] = [];
  readonly #numbers = new Map<object, number>();
  #room = MOST_VALUES;

  constructor(
    private readonly instance: object,
    private readonly owner: Owner,
  ) {
    this.#add(instance);
    // A Map's iterator also gives what is added meanwhile.
    for (const object of this.#numbers.keys()) {
      if (this.#isWhole()) {
        this.#open(object);
      }
    }
  }

  provesUnchanged(): boolean {
    if (!this.#isWhole()) {
      return false;
    }
    const now = new FieldSnapshot(this.instance, this.owner);
    return (
      now.#isWhole() &&
      now.#values.length === this.#values.length &&
      now.#values.every((value, at) => Object.is(value, this.#values[at]))
    );
  }

  #isWhole(): boolean {
    return this.#room >= 0;
  }

  #giveUp(): void {
    this.#room = -1;
  }

  #add(value: unknown): void {
    this.#room--;
    if (typeof value === "function" || types.isProxy(value)) {
      this.#giveUp();
    } else if (value instanceof ObjectSql || value instanceof YjsCopy) {
      // A base class makes these when they are first read.
      this.#values.push(undefined);
    } else if (typeof value !== "object" || value === null || this.#isTenures(value)) {
      this.#values.push(value);
    } else {
      this.#numbers.set(value, this.#numbers.get(value) ?? this.#numbers.size);
      this.#values.push(Object.getPrototypeOf(value), this.#numbers.get(value));
    }
  }

  /** A change within such an object, as in a cell, sets the turn's mark anyway. */
  #isTenures(value: object): boolean {
    return (
      value === this.owner ||
      value instanceof StoredField ||
      value instanceof Timer ||
      YjsCopy.holds(value)
    );
  }

  #open(object: object): void {
    this.#openHiddenPartsOf(object);
    if (types.isMap(object) || types.isSet(object)) {
      this.#addAll(object.size, object.keys());
      this.#addAll(object.size, object.values());
    } else if (types.isDate(object)) {
      this.#add(object.getTime());
    } else if (
      (Array.isArray(object) || types.isTypedArray(object)) &&
      object.length > this.#room
    ) {
      return this.#giveUp();
    }
    const keys = Reflect.ownKeys(object);
    this.#addAll(keys.length, keys);
    for (const key of this.#isWhole() ? keys : []) {
      const property: { value?: unknown; get?: unknown } = Object.getOwnPropertyDescriptor(
        object,
        key,
      )!;
      this.#add(property.get ?? property.value);
    }
  }

  #openHiddenPartsOf(object: object): void {
    const source = sourceOfClassesOf(object);
    const lowered = loweredValuesOf(object);
    if (source === undefined || (!lowered && /__privateAdd|\.set\(this\b/.test(source))) {
      return this.#giveUp();
    }
    lowered?.forEach((value) => this.#add(value));
    if (source.includes("#")) {
      this.#room -= COST_OF_PRIVATE_FIELDS;
      privateValuesOf(object).forEach((value) => this.#add(value));
    }
  }

  #addAll(size: number, values: Iterable<unknown>): void {
    this.#add(size);
    if (size > this.#room) {
      return this.#giveUp();
    }
    for (const value of values) {
      this.#add(value);
    }
  }
}

/** Undefined if it inherits from anything that may hold state out of sight. */
function sourceOfClassesOf(object: object): string | undefined {
  const prototype = Object.getPrototypeOf(object) as object | null;
  if (prototype === null || READABLE.has(prototype)) {
    return "";
  }
  const type: unknown = Object.getOwnPropertyDescriptor(prototype, "constructor")?.value;
  const own = typeof type === "function" ? Function.prototype.toString.call(type) : undefined;
  const inherited = sourceOfClassesOf(prototype);
  return own === undefined || own.endsWith("[native code] }") || inherited === undefined
    ? undefined
    : own + inherited;
}
