import { expect, test } from "vitest";
import { buildFrom, typeWith } from "./project.js";

test.for([
  [typeWith("add(by: number) { return by }"), "index.ts:2:42: add is public"],
  [typeWith("add(a: {}, b: {}) {}"), "it must take one object of named arguments"],
  [typeWith("at(args: { time: Date }) {}"), "in 'time', JSON has no Date"],
  [typeWith("all() { return new Map<string, 1>() }"), "its result cannot be sent: JSON has no Map"],
  [typeWith("put(args: { body: string | Uint8Array }) {}"), "cannot tell a string from"],
  [typeWith("put(args: { row: [...string[], number] }) {}"), "rest must come last"],
  [typeWith("put(args: { d: string } | { d: Uint8Array }) {}"), "cannot tell a string from"],
  [typeWith("put(args: { d: string[] | Uint8Array[] }) {}"), "cannot tell a string from"],
  [`@t.internal ${typeWith("")}`, "@internal belongs on a method"],
  [typeWith("add = () => 1"), "a property cannot be called"],
  [typeWith("override now() { return new Date() }"), "DurableObject has 'now'"],
  [typeWith("constructor(size: number) { super() }"), "constructor takes no parameters"],
  [typeWith("get(): string { return 1 }"), "error TS2322"],
  [`${typeWith("")} @t.typeName("a") export class B extends A {}`, "would be the type 'a'"],
  ["export class Yjs extends t.DurableObject {}", "built in"],
  ["export const one = 1", "exports no class that extends DurableObject"],
] as const)("%s is refused", async ([source, why]) => {
  await expect(buildFrom(source)).rejects.toThrow(why);
});

const TREES = `
  type Folder = { d: Uint8Array; children: Folder[] };
  type Page = { d: string; children: Page[] };
  type Chain = { next?: Chain | { d: string }; d: Uint8Array };
  type Files = { children: Files[]; kind: "file"; d: Uint8Array };
  type Texts = { children: Texts[]; kind: "text"; d: string };`;
const taking = (type: string) => TREES + typeWith(`put(args: { v: ${type} }) {}`);

test.for([
  "Folder | Page",
  "Chain",
  "{ d: Uint8Array } | { d: t.Json }",
  "{ d: Folder[] } | { d: unknown }",
  '"none" | Uint8Array',
  "Record<string, Uint8Array> | object",
  "Record<`a${string}`, Uint8Array> | Record<string, string>",
  "{ x: null; d: string } | { x?: number; d: Uint8Array }",
])("%s could take a text for bytes, and is refused", async (type) => {
  await expect(buildFrom(taking(type))).rejects.toThrow(/in 'v', .*cannot tell a string from/);
});

test.for(["Files | Texts", '"no" | Uint8Array', "Folder | null"])("%s is clear", async (type) => {
  await expect(buildFrom(taking(type))).resolves.toHaveProperty("manifest.types.a");
});

test("a type has its inherited methods and hooks, and the same source gives the same file", async () => {
  const source = `
    export abstract class Box<T> extends t.DurableObject {
      #content = this.cell<T>("content");
      put({ value }: { value: T }) { this.#content.set(value) }
      @t.readOnly get() { return this.#content.get() }
      override onAlarm() {}
    }
    export class HTTPCache extends Box<string> {}
    export default class Cached extends Box<number> { #copy?: number }`;
  const { manifest, bytes } = await buildFrom(source);

  expect(Object.keys(manifest.types).sort()).toEqual(["cached", "http-cache"]);
  expect(manifest.types["cached"]!.hasPlainFields).toBe(true);
  expect(Object.keys(manifest.types["cached"]!.methods)).toEqual(["put", "get"]);
  expect(manifest.types["http-cache"]).toMatchObject({
    hasPlainFields: false,
    hooks: { onAlarm: true },
    methods: {
      put: { isReadOnly: false, arguments: { properties: { value: { type: "string" } } } },
      get: { isReadOnly: true },
    },
  });
  expect((await buildFrom(source)).bytes.equals(bytes)).toBe(true);
});

test("a step's result is among the places that a deploy compares", async () => {
  const { manifest } = await buildFrom(`
    t.effect("order", async (_: null, { step }) => (await step("quote", async () => ({ cents: 5 }))).cents);
    ${typeWith("")}`);

  const place = manifest.places.find(({ name }) => name === "order:step:quote");
  expect(JSON.stringify(place?.shapes)).toContain('"cents"');
});

test("a step in a helper function belongs to the effects that use it", async () => {
  const { manifest } = await buildFrom(`
    const getPrice = ({ step }: t.EffectContext) => step("fetch", () => 5);
    const getTitle = ({ step }: t.EffectContext) => step("fetch", () => "a title");
    function getHeading(context: t.EffectContext) { return getTitle(context); }
    t.effect("price", (_: null, context) => getPrice(context));
    t.effect("title", (_: null, context) => getHeading(context));
    ${typeWith("")}`);

  const steps = manifest.places.filter(({ name }) => name.includes(":step:"));
  expect(steps.map(({ name }) => name)).toEqual(["price:step:fetch", "title:step:fetch"]);
});
