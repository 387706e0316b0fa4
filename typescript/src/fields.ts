import { fromStored } from "./values/decode.js";
import { toStored } from "./values/encode.js";
import { FieldType } from "./values/field-type.js";
import { refusal } from "./worker/running.js";
import { type Owner, turnOf } from "./worker/turn.js";

/** What a cell, a map or a log can be told where it is declared. */
export interface Versioned<T> {
  /**
   * Says how to convert the values that were stored under a former type. It follows the declaration:
   *
   * ```ts
   * #wallet = this.cell("wallet", { cents: 0 })
   *   .migrate(1, (old: { euros: number }) => ({ cents: Math.round(old.euros * 100) }));
   * ```
   *
   * Values have version 1 at first. A field writes the version after that of its last migration.
   * A value is converted at each read until it is written again, so keep every migration, and have
   * each return the newest type.
   */
  migrate<Former>(version: number, convert: (old: Former) => T): this;
}

/** One durable value. It is read and written whole, so keep it small. */
export interface Cell<T> {
  /** A copy of the value last set, or of the initial one. */
  get(): T;
  set(value: T): void;
  /** Replaces the value with what `change` makes of it, and returns the new one. */
  update(change: (value: T) => T): T;
}

/** A stretch of a map. Narrowing it reads nothing. What is read is a copy, in ascending order. */
export interface Range<V> {
  /** Only this key and those above it. */
  from(key: string): Range<V>;
  /** Only the keys above this one. */
  after(key: string): Range<V>;
  /** Only the keys below this one. */
  before(key: string): Range<V>;
  withPrefix(prefix: string): Range<V>;
  /** The entries with the lowest keys, at most `limit` of them. */
  first(limit: number): Map<string, V>;
  /** The entries with the highest keys, at most `limit` of them. */
  last(limit: number): Map<string, V>;
  all(): Map<string, V>;
}

/** A durable map, ordered by its keys' UTF-8 bytes. A write costs the same however large it is. */
export interface DurableMap<V> extends Range<V> {
  /** A copy of the key's value. */
  get(key: string): V | undefined;
  /** Those of these keys that have values. They are fetched together, which is much quicker. */
  getAll(keys: Iterable<string>): Map<string, V>;
  has(key: string): boolean;
  set(key: string, value: V): void;
  delete(key: string): void;
  /** Storage counts the entries, until this has once been called in a turn that may write. */
  size(): number;
  /** Removes every entry, without reading any. */
  clear(): void;
}

/** A durable list that grows at its end. Indexes count from 0, and never shift. */
export interface DurableLog<E> {
  /** Adds an entry, and returns its index. */
  append(entry: E): number;
  /** How many entries were ever appended, dropped ones included. */
  size(): number;
  /** A copy of the entry, unless it was dropped or is yet to come. */
  get(index: number): E | undefined;
  /** The entries kept from index `from` up to but not including `to`, oldest first. */
  range(from: number, to: number): E[];
  /** The newest entries, at most `count` of them, oldest first. */
  last(count: number): E[];
}

export interface VersionedCell<T> extends Cell<T>, Versioned<T> {}
export interface VersionedMap<V> extends DurableMap<V>, Versioned<V> {}
export interface VersionedLog<E> extends DurableLog<E>, Versioned<E> {}

/** The host's maps and logs take no null. */
const NULL_ENTRY = '{"$":"null"}';

function entryText(type: FieldType, value: unknown, what: string): string {
  const text = type.encode(value, what);
  return text === "null" ? NULL_ENTRY : text;
}

/** Infinity stands for the largest number. */
function whole(value: number, what: string): number {
  if (!Number.isSafeInteger(value) && value !== Infinity) {
    throw refusal(`${what} must be a whole number`);
  }
  return Math.min(value, Number.MAX_SAFE_INTEGER);
}

function count(value: number, what: string): number {
  if (value < 0) {
    throw refusal(`${what} is negative`);
  }
  return whole(value, what);
}

/** Code without types may pass anything, and two different keys must not become one. */
function key(value: string): string {
  if (typeof value !== "string") {
    throw refusal("a map's key must be a string");
  }
  return value;
}

export abstract class StoredField<T> implements Versioned<T> {
  /** Its kind's letter and its name. */
  protected readonly field: string;

  constructor(
    readonly owner: Owner,
    readonly type: FieldType,
  ) {
    this.field = type.field;
  }

  migrate<Former>(version: number, convert: (old: Former) => T): this {
    this.type.addMigration(version, convert);
    return this;
  }
}

export class StoredCell<T> extends StoredField<T> implements Cell<T> {
  readonly #initial: string;

  constructor(owner: Owner, name: string, initial: T) {
    super(owner, new FieldType(`c${name}`));
    this.#initial = toStored(initial, "a cell's initial value");
  }

  get(): T {
    const turn = turnOf(this.owner);
    const text = turn.read(this.field);
    turn.checkedCells.add(this.field);
    return (text ? this.type.decode(text) : fromStored(this.#initial)) as T;
  }

  set(value: T): void {
    const turn = turnOf(this.owner);
    if (!turn.checkedCells.has(this.field)) {
      // What cannot be read cannot be replaced either.
      this.get();
    }
    turn.writeCell(this.field, this.type.encode(value, "a cell's value"));
  }

  update(change: (value: T) => T): T {
    const value = change(this.get());
    this.set(value);
    return value;
  }
}

class StoredRange<V> extends StoredField<V> implements Range<V> {
  readonly #bounds: readonly string[];

  /** The bounds are pairs of a way to narrow the map and a key. */
  constructor(owner: Owner, type: FieldType, bounds: readonly string[]) {
    super(owner, type);
    this.#bounds = bounds;
  }

  from(bound: string): Range<V> {
    return this.#narrowed("from", bound);
  }

  after(bound: string): Range<V> {
    return this.#narrowed("after", bound);
  }

  before(bound: string): Range<V> {
    return this.#narrowed("before", bound);
  }

  withPrefix(prefix: string): Range<V> {
    return this.#narrowed("prefix", prefix);
  }

  first(limit: number): Map<string, V> {
    return this.entries("map.first", this.#bounds, count(limit, "the limit"));
  }

  last(limit: number): Map<string, V> {
    return this.entries("map.last", this.#bounds, count(limit, "the limit"));
  }

  all(): Map<string, V> {
    return this.first(Infinity);
  }

  protected entries(request: string, keys: readonly string[], limit: number): Map<string, V> {
    const answer = turnOf(this.owner).ask(request, this.field, keys, limit);
    const entries = new Map<string, V>();
    for (let i = 0; i < answer.length; i += 2) {
      entries.set(answer[i]!, this.type.decode(answer[i + 1]!) as V);
    }
    return entries;
  }

  #narrowed(way: string, bound: string): Range<V> {
    return new StoredRange(this.owner, this.type, [...this.#bounds, way, key(bound)]);
  }
}

export class StoredMap<V> extends StoredRange<V> implements DurableMap<V> {
  constructor(owner: Owner, name: string) {
    super(owner, new FieldType(`m${name}`), []);
  }

  get(wanted: string): V | undefined {
    const [text] = turnOf(this.owner).ask("map.get", this.field, key(wanted));
    return text ? (this.type.decode(text) as V) : undefined;
  }

  getAll(keys: Iterable<string>): Map<string, V> {
    return this.entries("map.getAll", Array.from(keys, key), 0);
  }

  has(wanted: string): boolean {
    return turnOf(this.owner).ask("map.has", this.field, key(wanted))[0] !== "";
  }

  set(written: string, value: V): void {
    const text = entryText(this.type, value, "a map's value");
    turnOf(this.owner).tell("map.set", this.field, key(written), text, this.type.fingerprint);
  }

  delete(unwanted: string): void {
    turnOf(this.owner).tell("map.delete", this.field, key(unwanted));
  }

  size(): number {
    return Number(turnOf(this.owner).ask("map.size", this.field)[0]);
  }

  clear(): void {
    turnOf(this.owner).tell("map.clear", this.field, this.type.fingerprint);
  }
}

export class StoredLog<E> extends StoredField<E> implements DurableLog<E> {
  readonly #keep: number;

  constructor(owner: Owner, name: string, keep: number) {
    super(owner, new FieldType(`l${name}`));
    this.#keep = whole(keep, "how many entries a log keeps");
  }

  append(entry: E): number {
    return turnOf(this.owner).appendToLog(
      this.field,
      this.#keep,
      entryText(this.type, entry, "a log's entry"),
    );
  }

  size(): number {
    return Number(turnOf(this.owner).read(this.field));
  }

  get(index: number): E | undefined {
    return this.range(index, index + 1)[0];
  }

  range(from: number, to: number): E[] {
    const texts = this.#ask("log.range", whole(from, "an index"), whole(to, "an index"));
    return texts.map((text) => this.type.decode(text)) as E[];
  }

  last(most: number): E[] {
    return this.#ask("log.last", count(most, "the count")).map((text) =>
      this.type.decode(text),
    ) as E[];
  }

  #ask(request: string, ...fields: (string | number)[]): string[] {
    return turnOf(this.owner).ask(request, this.field, this.#keep, ...fields);
  }
}
