import { isDeepStrictEqual } from "node:util";
import { DurableObject, type Json, readOnly } from "tenure-objects";

class Point {
  x = 1;
}

function ring(): unknown {
  const first: { next?: unknown } = {};
  return (first.next = { next: first });
}

const SAMPLES: Record<string, () => unknown> = {
  undefined: () => [undefined, { member: undefined }],
  NaN: () => [NaN, Infinity, -Infinity, -0],
  bigint: () => [1n, -(2n ** 70n), 2 ** 60, 1e20],
  Map: () => new Map<unknown, unknown>([[{ key: 1 }, new Set([new Date(5)])]]),
  Date: () => new Date(1e12),
  bytes: () => [new Uint8Array([0, 255, 7]).subarray(1), Buffer.from("hé")],
  marks: () =>
    JSON.parse('{"$": "Date", "v": {"__proto__": {"$": "unset"}}, "\\ud83d": "\\ude00"}'),
  null: () => null,
  dictionary: () => Object.assign(Object.create(null), JSON.parse('{"__proto__": 1, "$": 2}')),
  emptyDictionary: () => Object.create(null),
  instance: () => ({ at: [new Point()] }),
  subclass: () => new (class extends Map {})(),
  function: () => ({ run() {} }),
  symbol: () => ({ [Symbol("key")]: 1 }),
  ring,
  match: () => /a/.exec("a"),
  holes: () => Object.assign([], { 1: "second" }),
};

/** Cells, maps and logs. */
export class Shelf extends DurableObject {
  #sample = this.cell<unknown>("sample");
  #count = this.cell("count", 0);
  #items = this.map<unknown>("items");
  #journal = this.log<unknown>("journal", 3);
  #turnsOfThisInstance = 0;

  store({ kind }: { kind: string }) {
    this.#sample.set(SAMPLES[kind]!());
    this.#items.set(kind, SAMPLES[kind]!());
    this.#journal.append(SAMPLES[kind]!());
  }

  countFromText(): string {
    this.#count.set("1" as never);
    return String(this.#count.get() + 1);
  }

  isWhole({ kind }: { kind: string }) {
    const copies = [this.#sample.get(), this.#items.get(kind), this.#journal.last(1)[0]];
    return copies.every((copy) => isDeepStrictEqual(copy, SAMPLES[kind]!()));
  }

  give({ kind }: { kind: string }) {
    return SAMPLES[kind]!();
  }

  announce({ kind }: { kind: string }) {
    return this.emit(SAMPLES[kind]!());
  }

  put({ items }: { items: Record<string, Json> }) {
    Object.entries(items).forEach(([key, value]) => this.#items.set(key, value));
    return this.#items.size();
  }

  survey() {
    const items = this.#items;
    items.delete("b2");
    const keys = (entries: Map<string, unknown>) => [...entries.keys()].join();
    const found = {
      narrowed: keys(items.withPrefix("b").after("b1").all()),
      between: keys(items.from("a").before("c").first(2)),
      last: keys(items.last(2)),
      some: keys(items.getAll(["c", "none", "a"])),
      has: [items.has("a"), items.has("b2")],
    };
    items.clear();
    return { ...found, sizeAfterClear: items.size() };
  }

  append({ entries }: { entries: Json[] }) {
    const indexes = entries.map((entry) => this.#journal.append(entry));
    const kept = this.#journal.range(0, Infinity);
    return { indexes, kept, first: this.#journal.get(0), size: this.#journal.size() };
  }

  /** Takes a failed read for a missing key, as careless code would. */
  countCarelessly({ key }: { key: string }) {
    let count = 0;
    try {
      count = (this.#items.get(key) as number | undefined) ?? 0;
    } catch {
      this.#turnsOfThisInstance++;
    }
    try {
      this.#items.set(key, count + 1);
    } catch {
      this.#turnsOfThisInstance++;
    }
    return count + 1;
  }

  add({ fails = false }: { fails?: boolean }) {
    const counts = [this.#count.update((n) => n + 1), ++this.#turnsOfThisInstance];
    if (fails) {
      throw new RangeError("a secret");
    }
    return counts;
  }

  @readOnly
  cheat() {
    this.#count.set(9);
  }

  restart() {
    this.#count.get();
    this.deleteObject();
    return this.#count.get();
  }
}
