import { expect, test } from "vitest";
import { toStored } from "../dist/values/encode.js";
import { FieldType } from "../dist/values/field-type.js";
import { buildFrom } from "./project.js";

/** A declared type, the stored values that are read as it, and those that are refused. */
const CASES: [string, unknown[], unknown[]][] = [
  ["number", [1, NaN], ["1", 1n, null]],
  ["t.Integer", [1], ["1"]],
  ['"a" | 2 | true', ["a", 2, true], ["b", "2", false]],
  ["Colour", [0, 1], [2, "Red"]],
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
  ["{ euros: number } | { cents: number }", [{ euros: 1 }, { cents: 1 }], [{ cents: "1" }]],
  ["Tree", [{ parts: [{ parts: [] }] }], [{ parts: [{ parts: [1] }] }]],
  ["Endless<number>", [{ value: 1, next: { value: [1] } }], [{ value: 1, next: { value: 1 } }]],
  ["t.Json", [{ a: [1n, null], b: undefined }], [new Map()]],
  ["Iterable<number> | {}", [[1], "a", new Set()], []],
  ["{ length: number }", ["a", []], [1]],
];

test("a stored value is read unless it contradicts its declared type", async () => {
  const { manifest } = await buildFrom(
    `
    enum Colour { Red, Green }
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
    {},
    { erasableSyntaxOnly: false },
  );
  const declared = new Map(manifest.types.a!.fields.map((it) => [new RegExp(it.pattern), it]));
  const read = (field: string, value: unknown) =>
    new FieldType(field, declared).decode(toStored(value, "it"));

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
