import { describe, expect, test } from "vitest";
import { toStored } from "../dist/values/encode.js";
import { FieldType } from "../dist/values/field-type.js";
import { buildFrom, typeWith } from "./project.js";

/** A declared type, values that are stored and read as it, and values that are refused. */
const CASES: [string, unknown[], unknown[]][] = [
  ["number", [1, NaN], ["1", 1n, null]],
  ["t.Integer", [1], ["1"]],
  ['"a" | 2 | true', ["a", 2, true], ["b", "2", false]],
  ["Colour", ["red", "green"], ["blue", 0]],
  ["Right", [1, 2, 3, 0], ["Read"]],
  ["Right | null", [3, null], ["Read"]],
  ["boolean | null", [true, false, null], [0]],
  ["{ kind: Right.Read }", [{ kind: 1 }], [{ kind: 2 }]],
  [
    "Readonly<Map<string, number>>",
    [new Map([["a", 1]])],
    [new Map([["a", "1"]]), new Map([[1, 1]])],
  ],
  ["Readonly<Set<number>>", [new Set([1])], [new Set(["1"])]],
  ["Readonly<Date>", [new Date(0)], [0, {}]],
  ["Partial<Date>", [new Date(0), {}], []],
  ["{ n: number } & object", [{ n: 1 }], [{ n: "1" }]],
  ["Record<number, string>", [["a"], { 1: "a" }], [[1], { 1: 1 }]],
  ["Date", [new Date(0)], [0, {}]],
  ["Uint8Array", [new Uint8Array(1), Buffer.from("a")], ["YQ=="]],
  ["readonly string[]", [[], ["a"]], [[1], "a", new Set(["a"])]],
  ["[string, number?]", [["a"], ["a", 1]], [[1, "a"], [], ["a", 1, 2]]],
  ["ReadonlySet<bigint>", [new Set([1n])], [new Set([1]), [1n]]],
  ["Map<string, Date>", [new Map([["a", new Date(0)]])], [new Map([["a", 0]]), {}]],
  ["Record<string, number>", [{ a: 1 }, Object.create(null)], [{ a: "1" }, [1]]],
  [
    "{ id: string; cents: number }",
    [{ id: "a", cents: 1, note: "" }],
    [
      { id: "a" },
      { id: "a", cents: undefined },
      { id: "a", euros: 1 },
      { id: "a", cents: "1" },
      "a",
      null,
    ],
  ],
  [
    '{ type: "credit"; cents: number } | { type: "debit"; cents: number }',
    [{ type: "credit", cents: 1 }],
    [{ kind: "credit", cents: 1 }, { voucher: "FREE" }],
  ],
  ["{ euros: number } | { cents: number }", [{ euros: 1 }, { cents: 1 }], [{ cents: "1" }]],
  ["{ id: string; note?: string }", [{ id: "a" }, { id: "a", name: "Ann" }], [{ note: "" }]],
  ["{ n?: number; [other: string]: unknown }", [{ m: 1 }, { $: 1, notes: [], version: 2 }], []],
  ["Tree", [{ parts: [{ parts: [] }] }], [{ parts: [{ parts: [1] }] }]],
  ["Endless<number>", [{ value: 1, next: { value: [1] } }], [{ value: 1, next: { value: 1 } }]],
  ["t.Json", [{ a: [1n, null], b: undefined }], [new Map()]],
  ["Iterable<number> | {}", [[1], "a", new Set()], []],
  ["{ length: number }", ["a", []], [1]],
];

const ENUMS = { erasableSyntaxOnly: false };

/** Builds a class A, and finds its fields by the names under which their shapes are recorded. */
async function fieldsOf(source: string) {
  const { manifest } = await buildFrom(source, {}, ENUMS);
  const fields = manifest.places.filter((place) => "source" in place);
  return (name: string) =>
    new FieldType(`m${name}`).describe(fields.find((field) => field.name === name)!);
}

/** A value as earlier releases stored it, without notes. */
const older = (value: unknown) => toStored(value, "it");

test("a value is stored and read unless it contradicts its declared type", async () => {
  const field = await fieldsOf(
    `
    enum Colour { Red = "red", Green = "green" }
    enum Right { Read = 1 << 0, Write = 1 << 1 }
    type Tree = { parts: Tree[] };
    type Endless<T> = { value: T; next?: Endless<T[]> };
    abstract class Parent<T> extends t.DurableObject {
      #inherited = this.log<T>("inherited");
      #several = [1, 2].map((i) => this.map<T>(\`several.\${i}\`));
      protected assigned: t.DurableMap<T>;
      constructor() { super(); this.assigned = this.map("assigned"); }
    }
    export class A extends Parent<number> {
      #slots = [1, 2].map((i) => this.cell(\`slot.\${i}\`, 0));
      ${CASES.map(([type], i) => `#m${i} = this.map<${type}>("${i}");`).join("\n")}
    }`,
  );

  CASES.forEach(([type, fitting, others], i) => {
    const map = field(`${i}`);
    expect(
      fitting.map((value) => map.decode(map.encode(value, "it"))),
      type,
    ).toStrictEqual(fitting);
    for (const value of others) {
      expect(() => map.decode(older(value)), type).toThrow(`the map '${i}' holds a value that is`);
      expect(() => map.encode(value, "it"), type).toThrow(`the map '${i}' cannot store a value`);
    }
  });
  for (const name of ["inherited", "assigned", "several.* in #several", "slot.* in #slots"]) {
    expect(field(name).decode("1")).toBe(1);
    expect(() => field(name).decode('"1"'), name).toThrow("it is a string");
  }
});

const REFUSED = Symbol("refused");

/** The type that stores a value, the value, the type that reads it, and what that must get. */
const CHANGES: [string, unknown, string, unknown][] = [
  ["{ id: string }", { id: "a" }, "{ id: string; level: number }", REFUSED],
  ["{ id: string }", { id: "a" }, "{ id: string; level?: number }", { id: "a" }],
  ["{ id: string }", { id: "a" }, "{ id: string; level: number | undefined }", { id: "a" }],
  ["{ id: string }", { id: "a" }, "Levelled", { id: "a", level: 5 }],
  ["{ id: string }", { id: "a", name: "Ann" }, "Levelled", { id: "a", name: "Ann", level: 5 }],
  ["{ id: string; level?: number }", { id: "a" }, "Levelled", { id: "a", level: 5 }],
  [
    "Set<{ id: string }>",
    new Set([{ id: "a" }]),
    "Set<Levelled>",
    new Set([{ id: "a", level: 5 }]),
  ],
  ["{ id: string }", { id: "a" }, "Levelled | { id: string }", { id: "a" }],
  ["{ id: string }", { id: "a" }, "Levelled | { id: string; /** @ifAbsent 1 */ n: 1 }", REFUSED],
  ["{ a: 1 }", { a: 1, name: "Ann" }, "{ a: 1; level?: number }", { a: 1, name: "Ann" }],
  ["{ a: 1; b?: 1; c: 1 }", { a: 1, c: 1 }, "{ a: 1; b?: 1 }", { a: 1, c: 1 }],
  ["{ a?: 1 }", {}, "{ /** @ifAbsent 1 */ a?: 1; /** @ifAbsent 2 */ b?: 2 }", { b: 2 }],
  [
    "{ from: { a?: 1 }; to: { b: 1 }[] }",
    { from: {}, to: [{ b: 1 }] },
    "{ from: { /** @ifAbsent 1 */ a?: 1 }; to: { b: 1; /** @ifAbsent 1 */ a?: 1 }[] }",
    { from: {}, to: [{ a: 1, b: 1 }] },
  ],
  ["Partial<{ id: string }>", { id: "a" }, "Partial<Levelled>", { id: "a" }],
  ["{ id: string }", { id: "a" }, "Readonly<Levelled>", { id: "a", level: 5 }],
  [
    "{ id: string } | { id: string; n: 1 }",
    { id: "a", n: 1 },
    "{ id: string } | (Levelled & { n: 1 })",
    { id: "a", n: 1, level: 5 },
  ],
  ["{ id: string; n: 1 }", { id: "a", n: 1 }, "Levelled | { id: string }", { id: "a", n: 1 }],
  ["{ quantity?: number }", { quantity: 1 }, "{ count?: number }", REFUSED],
  ["{ quantity: number; [k: string]: unknown }", { quantity: 1 }, "Open", REFUSED],
  ["{ quantity?: number; [k: string]: unknown }", { quantity: 1, x: 1 }, "Partial<Open>", REFUSED],
  ["{ id?: string; [k: string]: unknown }", { x: 1 }, "Partial<Open>", { x: 1 }],
  ["{ id: string }", { id: "a" }, "Readonly<Levelled>", { id: "a", level: 5 }],
  ["{ id: string }", { id: "a" }, 'Omit<Levelled, "x">', { id: "a", level: 5 }],
  ["{ id: string }", { id: "a" }, "{ [K in keyof Levelled]: Levelled[K] }", { id: "a", level: 5 }],
  ["{ x?: 1 }", {}, "Partial<{ x?: 1; /** @ifAbsent 5 */ limit?: number }>", {}],
  ["{ id: number }", { id: 1 }, "{ [K in keyof Levelled]: number }", REFUSED],
  ["{ id: number }", { id: 1 }, "Readonly<{ [K in keyof Levelled]: number }>", REFUSED],
  ["Three[]", [1, 4], "Two[]", REFUSED],
  ["Three[]", [3, 4], "Two[]", REFUSED],
  ["Three[]", [1, 3], "Two[]", [1, 3]],
];

test("another type reads a value as it was meant, or refuses it", async () => {
  const field = await fieldsOf(`
    type Levelled = { id: string; /** @ifAbsent 5 */ level: number };
    type Open = { count: number; [other: string]: unknown };
    enum Three { A = 1, B = 2, C = 4 }
    enum Two { A = 1, B = 2 }
    export class A extends t.DurableObject {
      ${CHANGES.map(([from, , to], i) => `#f${i} = this.map<${from}>("from${i}"); #t${i} = this.map<${to}>("to${i}");`).join("\n")}
    }`);

  CHANGES.forEach(([from, value, to, expected], i) => {
    const read = () => field(`to${i}`).decode(field(`from${i}`).encode(value, "it"));
    if (expected === REFUSED) {
      expect(read, `${from} as ${to}`).toThrow("holds a value that is not of its declared type");
    } else {
      expect(read(), `${from} as ${to}`).toStrictEqual(expected);
    }
  });
});

test("a value without notes is read exactly or refused, and a declaration opens it", async () => {
  const field = await fieldsOf(`
    enum Right { Read = 1, Write = 2 }
    export class A extends t.DurableObject {
      #plain = this.map<{ id: string; note?: string }>("plain");
      #declared = this.map<{
        id: string;
        /**
         * What the user has said.
         * @ifAbsent undefined
         */
        note?: string;
      }>("declared");
      #rights = this.map<Right>("rights");
      #migrated = this.map<Right>("migrated").migrate(1, (old: number) => old);
    }`);
  const user = { id: "a", name: "Ann" };
  const migrated = field("migrated");
  migrated.addMigration(1, (old) => old);

  expect(field("plain").decode(older({ id: "a" }))).toStrictEqual({ id: "a" });
  expect(() => field("plain").decode(older(user))).toThrow("'note' a /** @ifAbsent undefined */");
  expect(field("declared").decode(older(user))).toStrictEqual(user);
  expect(() => field("rights").decode("3")).toThrow("add .migrate(1, ");
  expect(migrated.decode("3")).toBe(3);
  expect(migrated.decode(migrated.encode(3, "it"))).toBe(3);
  expect(() => field("rights").decode(migrated.encode(1, "it"))).toThrow("of version 2");
});

test("a value that needs no notes is stored as plain JSON", async () => {
  const field = await fieldsOf(typeWith('#users = this.map<{ id: string; n?: 1 }>("users");'));

  expect(field("users").encode({ id: "a", n: 1 }, "it")).toBe('{"id":"a","n":1}');
});

describe("the build refuses", () => {
  test.each([
    ['#c = this.map<{ /** @ifAbsent "1" */ n: number }>("c");', "is not of its type"],
    ['#c = this.map<{ /** @ifAbsent none */ n: number }>("c");', "must be JSON"],
    ['#c = this.map<{ m: number; /** @ifAbsent 1 */\n n: number }>("c");', "directly before"],
    ['#c = this.map<{ n: number /** @ifAbsent 1 */ }>("c");', "directly before"],
    ['#c = this.cell("c", 0); #d = this.#c.migrate(1, () => 0);', "must directly follow"],
    ['#c = this.cell("c", 0).migrate(0, () => 0);', "a version is a constant"],
    ['#c = this.cell("c", 0).migrate(1, () => 0).migrate(1, () => 1);', "two migrations"],
    ['#all<T>(first: T) { return [this.cell("c", first)]; }', "cannot tell what this field"],
  ])("%s", async (members, why) => {
    await expect(buildFrom(typeWith(members))).rejects.toThrow(why);
  });
});

test("messages, effects and the code of a package that hides fields are recorded", async () => {
  const placesWith = async (initial: string) => {
    const { manifest } = await buildFrom(
      `import { Ledger } from "./ledger/index.js";
      export const mail = t.effect("mail", (input: { to: string }) => input.to.length);
      export class A extends Ledger {
        pay(_: { cents: number }) { this.object(A, "b").send("receive", { cents: 1 }); }
        receive(_: { cents: number }) {}
      }`,
      {
        "src/ledger/index.d.ts": `import { DurableObject } from "tenure-objects";
          export declare class Ledger extends DurableObject { #private; }`,
        "src/ledger/index.js": `import { DurableObject } from "tenure-objects";
          export class Ledger extends DurableObject { #balance = this.cell("balance", ${initial}); }`,
      },
    );
    return manifest.places;
  };

  const [places, changed] = [await placesWith("0"), await placesWith('"0"')];

  expect(places.map(({ kind, name, version }) => `${kind} ${name} ${version}`)).toEqual([
    "PACKAGE Ledger 1",
    "MESSAGE pay 0",
    "MESSAGE receive 1",
    "EFFECT mail 1",
    "EFFECT mail:result 1",
  ]);
  expect(changed[0]!.shapes).not.toEqual(places[0]!.shapes);
});

test("this package's own code is not recorded, so a later release of it is no change", async () => {
  const { manifest } = await buildFrom(
    `export class Note extends t.YjsRoom { #count = this.cell("count", 0); }`,
  );

  expect(manifest.places.map(({ kind, name }) => `${kind} ${name}`)).toEqual(["CELL count"]);
});

test("a mapped type that may or may not keep a member's default is refused", async () => {
  const storing = (member: string, mapped: string) =>
    buildFrom(`${typeWith(`#a = this.map<{ [K in keyof Item]: ${mapped} }>("a");`)}
      type Item = { /** @ifAbsent 5 */ ${member} };
      type Rates = { limit: number };
      type Field<T, K extends keyof T> = T[K];`);

  for (const [member, mapped] of [
    ["limit: number", "Rates[K]"],
    ["limit: number", "Item[K] extends 0 ? 0 : number"],
    ["limit?: number", "Field<Item, K>"],
    ["limit: number | undefined", "Readonly<Item[K]>"],
  ] as const) {
    await expect(storing(member, mapped)).rejects.toThrow("a mapped type changes 'limit'");
  }
  await expect(storing("limit?: number", "Item[K]")).resolves.toBeDefined();
  await expect(storing("limit?: number", "boolean")).resolves.toBeDefined();
});
