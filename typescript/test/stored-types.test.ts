import { expect, test } from "vitest";
import { toStored } from "../dist/values/encode.js";
import { FieldType } from "../dist/values/field-type.js";
import { buildFrom, typeWith } from "./project.js";

/** A declared type, the stored values that are read as it, and those that are refused. */
const CASES: [string, unknown[], unknown[]][] = [
  ["number", [1, NaN], ["1", 1n, null]],
  ["t.Integer", [1], ["1"]],
  ['"a" | 2 | true', ["a", 2, true], ["b", "2", false]],
  ["Colour", ["red", "green"], ["blue", 0]],
  ["Right", [1, 2, 3, 0], ["Read"]],
  ["Right | null", [3, null], ["Read"]],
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
  ["[string, number?]", [["a"], ["a", 1]], [[1, "a"]]],
  ["ReadonlySet<bigint>", [new Set([1n])], [new Set([1]), [1n]]],
  ["Map<string, Date>", [new Map([["a", new Date(0)]])], [new Map([["a", 0]]), {}]],
  ["Record<string, number>", [{ a: 1 }, Object.create(null)], [{ a: "1" }, [1]]],
  [
    "{ id: string; cents: number }",
    [{ id: "a" }, { id: "a", cents: 1, note: "" }],
    [{ id: "a", euros: 1 }, { id: "a", cents: "1" }, "a", null],
  ],
  [
    '{ type: "credit"; cents: number } | { type: "debit"; cents: number }',
    [{ type: "credit", cents: 1 }],
    [{ kind: "credit", cents: 1 }, { voucher: "FREE" }],
  ],
  ["{ euros: number } | { cents: number }", [{ euros: 1 }, { cents: 1 }], [{ cents: "1" }]],
  ["Tree", [{ parts: [{ parts: [] }] }], [{ parts: [{ parts: [1] }] }]],
  ["Endless<number>", [{ value: 1, next: { value: [1] } }], [{ value: 1, next: { value: 1 } }]],
  ["t.Json", [{ a: [1n, null], b: undefined }], [new Map()]],
  ["Iterable<number> | {}", [[1], "a", new Set()], []],
  ["{ length: number }", ["a", []], [1]],
];

/** Builds a class A, and returns what reads a stored value in one of its fields. */
async function readerOf(source: string) {
  const { manifest } = await buildFrom(source, {}, { erasableSyntaxOnly: false });
  const fields = new Map(manifest.types.a!.fields.map((it) => [new RegExp(it.pattern), it]));
  return (field: string, value: unknown) =>
    new FieldType(field, fields).decode(toStored(value, "it"));
}

test("a stored value is read unless it contradicts its declared type", async () => {
  const read = await readerOf(
    `
    enum Colour { Red = "red", Green = "green" }
    enum Right { Read = 1 << 0, Write = 1 << 1 }
    type Tree = { parts: Tree[] };
    type Endless<T> = { value: T; next?: Endless<T[]> };
    abstract class Parent<T> extends t.DurableObject {
      #inherited = this.log<T>("inherited");
      protected assigned: t.DurableMap<T>;
      constructor() { super(); this.assigned = this.map("assigned"); }
    }
    export class A extends Parent<number> {
      #slots = [1, 2].map((i) => this.cell(\`slot.\${i}\`, 0));
      ${CASES.map(([type], i) => `#m${i} = this.map<${type}>("${i}");`).join("\n")}
    }`,
  );

  CASES.forEach(([type, fitting, others], i) => {
    expect(
      fitting.map((value) => read(`m${i}`, value)),
      type,
    ).toEqual(fitting);
    for (const value of others) {
      expect(() => read(`m${i}`, value), type).toThrow(`the map '${i}' holds a value that is not`);
    }
  });
  for (const field of ["linherited", "massigned", "cslot.2"]) {
    expect(read(field, 1)).toBe(1);
    expect(() => read(field, "1"), field).toThrow("it is a string");
  }
  expect(read("cslots2", "1")).toBe("1");
});

const TEAMS = '#teams = ["red"].map((team) => this.cell(`team:${team}`, ""));';

test("a field whose name is any string is not held to the type of a template", async () => {
  const read = await readerOf(
    typeWith(`${TEAMS} #count = this.#counter("team:count");
      #counter(name: string) { return this.cell(name, 0); }`),
  );

  expect(read("cteam:count", 1)).toBe(1);
  expect(() => read("cteam:red", true)).toThrow("is not of its declared type");
});

test("a field with a constant name does not take the values of a template", async () => {
  const read = await readerOf(typeWith(`${TEAMS} #count = this.cell("team:count", 0);`));

  expect(() => read("cteam:count", "1")).toThrow("it is a string");
  expect(() => read("cteam:counts", 1)).toThrow("it is a number");
});

// These assert today's outcomes. See journal/bugs/typescript-added-member-is-taken-for-a-rename.md.
test("expected to fail: a member without ? is never read as undefined", async () => {
  const read = await readerOf(
    typeWith(`#added = this.map<{ id: string; level: number }>("added");
      #renamed = this.map<{ count: number; [other: string]: unknown }>("renamed");`),
  );

  expect(read("madded", { id: "a" })).toStrictEqual({ id: "a" });
  expect(read("mrenamed", { quantity: 1 })).toStrictEqual({ quantity: 1 });
});

test("expected to fail: a renamed member is told from an added one", async () => {
  const read = await readerOf(
    typeWith(`#added = this.map<{ id: string; level: number }>("added");
      #renamed = this.map<{ count?: number }>("renamed");`),
  );

  expect(() => read("madded", { id: "a", name: "Ann" })).toThrow("has 'name' and lacks 'level'");
  expect(read("mrenamed", { quantity: 1 })).toStrictEqual({ quantity: 1 });
});

// See journal/bugs/typescript-field-gets-the-type-of-another.md.
test("expected to fail: a field whose name is any string refuses a retyped value", async () => {
  const read = await readerOf(typeWith('#all = ["count"].map((name) => this.cell(name, 0));'));

  expect(read("ccount", "1")).toBe("1");
});

// See journal/bugs/typescript-refuses-combined-enum-flags.md.
test("expected to fail: a constant that a numeric enum has lost is refused", async () => {
  const read = await readerOf(`enum State { Open = 1, Closed = 2 }
    export class A extends t.DurableObject { #states = this.map<State>("states"); }`);

  expect(read("mstates", 4)).toBe(4);
});
