import { DurableObject, readOnly, type Json } from "tenure-objects";

type Item =
  | { kind: "note"; text: string | null; nick?: string; $?: string }
  | { kind: "date"; at: Date; big: bigint; ratio: number; bytes: Uint8Array }
  | { kind: "box"; tags: Set<string>; byId: Map<number, Item>; list: (Item | null)[] };

function item(next: (below: number) => number, depth: number): Item {
  const pick = <T>(...all: T[]) => all[next(all.length)] as T;
  const text = () => pick("", "NaN", "2027-01-10T08:30:00Z", "\ud800\n", '{"$":"null"}');
  if (depth > 0 && next(3) === 0) {
    const inner = () => item(next, depth - 1);
    const byId = new Map([[next(9), inner()]]);
    return { kind: "box", tags: new Set([text(), text()]), byId, list: [inner(), null] };
  } else if (next(2) === 0) {
    const more = pick({}, { nick: undefined }, { nick: text() }, { $: "null" });
    return { kind: "note", text: pick(text(), null), ...more };
  }
  const [at, big] = [new Date(next(9999) - 5000), pick(1n, -(2n ** 70n))];
  const ratio = pick(-0, 0.1, 1e300, NaN, -Infinity);
  return { kind: "date", at, big, ratio, bytes: new Uint8Array([next(256)]) };
}

function show(it: any): string {
  if (typeof it !== "object" || it === null) {
    return `${typeof it} ${Object.is(it, -0) ? "-0" : JSON.stringify(String(it))}`;
  }
  const parts = it instanceof Date ? [+it] : Symbol.iterator in it ? [...it] : null;
  const members = Object.entries(it).filter(([, value]) => value !== undefined);
  return `${it.constructor.name}(${(parts ?? members).map(show)})`;
}

export class Cabinet extends DurableObject {
  #cents = this.cell<number>("cents", 0).migrate(1, (euros: number) => euros * 100);
  #items = this.map<Item | null>("items");
  #papers = this.log<Json>("papers");

  fill({ seed }: { seed: number }) {
    const next = (below: number) => (seed = (seed * 48271) % 2147483647) % below;
    this.#cents.set(5);
    for (let i = 0; i < 8; i++) this.#items.set(`${i}`, i ? item(next, 2) : null);
    for (const it of [null, { $: "Date", v: 5 }, [{ $: { id: 7 }, version: 1, of: "x" }]]) {
      this.#papers.append(it as Json);
    }
  }

  @readOnly get() {
    return show([this.#cents.get(), this.#items.all(), this.#papers.last(9)]);
  }
}

export class Team extends DurableObject {
  constructor() {
    super();
    this.sql.migrate(1, `CREATE TABLE people (name TEXT PRIMARY KEY);
      CREATE TABLE tasks (owner TEXT REFERENCES people)`);
  }

  fill({ seed }: { seed: number }) {
    this.sql.execute("INSERT INTO people VALUES (?)", `person ${seed}`);
    this.sql.execute("INSERT INTO tasks VALUES (?)", `person ${seed}`);
  }

  @readOnly get() {
    return JSON.stringify(this.sql.query("SELECT * FROM people, tasks"));
  }
}
