import { execFileSync } from "node:child_process";
import { expect, test } from "vitest";
import { argumentOfHook, argumentsOf, Mismatch } from "../dist/worker/arguments.js";
import { types } from "../dist/worker/registry.js";
import { buildFrom, typeWith } from "./project.js";

const REFUSED = Symbol("refused");
const ID = 76561198000000020n;

/** Builds a method for each type, and returns what the one at an index would be called with. */
async function readerOf(declared: string[], declarations = "") {
  const methods = declared.map((type, index) => `m${index}(_: { value${type} }) {}`);
  const { manifest } = await buildFrom(declarations + typeWith(methods.join("\n")));
  types.load(manifest, {});
  return (index: number, json: string): unknown => {
    try {
      const schema = types.method("a", `m${index}`)!.arguments;
      return Reflect.get(
        Object(argumentsOf(schema, "strict", `{"value": ${json}}`)) as object,
        "value",
      );
    } catch (error) {
      expect(error).toBeInstanceOf(Mismatch);
      return REFUSED;
    }
  };
}

test("an argument arrives as it was sent, or is refused", async () => {
  const keyed = ": { [text: `s_${string}`]: string; [count: `n_${string}`]: number }";
  const tagged = ': { kind: "text"; d: string } | { kind: "file"; d: Uint8Array }';
  const cases: [type: string, json: string, arrives: unknown][] = [
    [": number | bigint", `${ID}`, ID],
    [": number | bigint", "5", 5],
    [": number", `${BigInt(1799487962001 * 1e6)}`, 1799487962001 * 1e6],
    ["?: t.Json", `${ID}`, ID],
    [": { id: number } | { id: bigint }", `{"id": ${ID}}`, { id: ID }],
    [": number | string", "100000000000000000000", 1e20],
    [": number | bigint", "9007199254740993.0", 9007199254740993n],
    [": bigint", "-9.007199254740993e15", -9007199254740993n],
    [": t.Json", `[${ID}.00, 1.2345678901234567e19, 1e300]`, [ID, 1.2345678901234567e19, 1e300]],
    [": number", "9.9999999999999992e22", 1e23],
    [": t.Integer", "9007199254740993.0", REFUSED],
    [": number", '1, "value": 2', REFUSED],
    [": t.Json", '[{"a": {}, "\\u0061" : 2}]', REFUSED],
    [": t.Json", '{"b": {"a": "}"}, "a": "a"}', { b: { a: "}" }, a: "a" }],
    [": 1n | -5n", "-5", -5n],
    [": 1n | -5n", "7", REFUSED],
    [": bigint", "4503599627370497.5", REFUSED],
    [": bigint", "4503599627370497.0", 4503599627370497n],
    [": t.Integer", "1.00000000000000000001", REFUSED],
    [": t.Integer", "1e-400", REFUSED],
    [": t.Json", "[1.00000000000000000001]", [1]],
    [": [number, number] & { brand?: 1 }", "[1, 2]", [1, 2]],
    [": [number, number] & { brand?: 1 }", "[1, 2, 3]", REFUSED],
    [": string[] & { 0: string }", '["a", "b"]', ["a", "b"]],
    [": string[] & { 0: string }", "[]", REFUSED],
    [": number[] & { length: 2 }", "[1]", REFUSED],
    [keyed, '{"s_a": "a", "n_b": 1}', { s_a: "a", n_b: 1 }],
    [keyed, '{"n_b": "many"}', REFUSED],
    [keyed, '{"role": "admin"}', REFUSED],
    [": { [key: string]: string | number; [key: number]: number }", '{"1": "a"}', REFUSED],
    [": Record<`${string}-${string}-${string}!`, 1>", `{"${"-".repeat(500_000)}": 1}`, REFUSED],
    [tagged, '{"kind": "file", "d": "AQ=="}', { kind: "file", d: new Uint8Array([1]) }],
  ];
  const read = await readerOf(cases.map(([type]) => type));

  cases.forEach(([type, json, arrives], index) => {
    expect.soft(read(index, json), `${type} of ${json.slice(0, 40)}`).toEqual(arrives);
  });
});

test("a recursive union reads each part a bounded number of times", async () => {
  await readerOf(
    [": Formula"],
    `type Formula = number | { left: Formula; op: "+" | "-" } | { left: Formula; op: "*" | "/" };`,
  );
  let readings = 0;
  let value: object = {
    op: "*",
    get left() {
      return ++readings;
    },
  };
  for (let depth = 0; depth < 15; depth++) {
    value = { left: value, op: "*" };
  }

  types.schemas.read(types.method("a", "m0")!.arguments, { value }, "refuse");

  expect(readings).toBeLessThan(10);
});

test("what JSON.rawJSON makes does not pass for a plain object", () => {
  const flags = "rawJSON" in JSON ? [] : ["--harmony-json-parse-with-source"];
  const script = `import("./dist/values/encode.js").then((it) => {
    try { it.toSent({ euros: JSON.rawJSON("1.10") }, "the result") } catch (e) { console.log(e.message) }
  })`;

  expect(execFileSync(process.execPath, [...flags, "-e", script], { encoding: "utf8" })).toContain(
    "made by JSON.rawJSON",
  );
});

test("a member's default is given to an earlier message, and not to a client's call", async () => {
  await readerOf([': { id: string; /** @ifAbsent ["new"] */ tags: string[] }']);
  const read = (reading: string) =>
    argumentsOf(types.method("a", "m0")!.arguments, reading, '{"value": {"id": "a"}}');

  expect(read("stored")).toEqual({ value: { id: "a", tags: ["new"] } });
  expect(() => read("strict")).toThrow(Mismatch);
});

test("an optional member's default is given to an earlier message, and not to one that omits it", async () => {
  await readerOf([': ({ id: string; /** @ifAbsent "EUR" */ currency?: string } | null)[]']);
  const schema = types.method("a", "m0")!.arguments;
  const sent = { value: [{ id: "a" }, null, { id: "b", currency: "USD" }] };
  const given = structuredClone(sent);
  const read = (reading: string) => argumentsOf(schema, reading, JSON.stringify(sent));

  expect(read("stored")).toEqual({ value: given.value.with(0, { id: "a", currency: "EUR" }) });
  expect(read("strict")).toStrictEqual(given);
  types.schemas.markAbsentMembers(schema, sent);
  expect(read("stored")).toStrictEqual(given);
  expect(types.method("a", "m0")!.hasOptionalDefaults).toBe(true);
});

test.each(["", "[other: string]: string | null | undefined"])(
  "a member that is optional and takes null gets its default only in an earlier message: %s",
  async (others) => {
    await readerOf([`: { /** @ifAbsent "EUR" */ currency?: string | null; ${others} }[]`]);
    const schema = types.method("a", "m0")!.arguments;
    const sent = { value: [{}, { currency: null }] };
    const read = () => argumentsOf(schema, "stored", JSON.stringify(sent));

    expect(read()).toStrictEqual({ value: [{ currency: "EUR" }, { currency: null }] });
    types.schemas.markAbsentMembers(schema, sent);
    expect(read()).toStrictEqual({ value: [{}, { currency: null }] });
  },
);

test("onUndelivered gets the arguments as they were given, without the marks of absent members", async () => {
  await readerOf([
    ': ({ /** @ifAbsent "" */ memo?: string | null; /** @ifAbsent 1 */ count?: number } | null)[]',
  ]);
  const sent = { value: [{}, { memo: null }] };
  const given = structuredClone(sent);
  types.schemas.markAbsentMembers(types.method("a", "m0")!.arguments, sent);
  const failure = { code: "rejected", detail: "no", data: "null" };
  const report = { receiver: "a/x", name: "m0", input: JSON.stringify(sent), failure };

  expect(argumentOfHook("onUndelivered", JSON.stringify(report))).toHaveProperty(
    "arguments",
    given,
  );
});
