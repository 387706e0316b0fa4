// JSON.stringify silently changes or drops whatever JSON lacks. These functions write a value so
// that it comes back as it was, or else fail the turn and say which part is at fault.

import { isDeepStrictEqual } from "node:util";
import { failTurn, refusal } from "../worker/running.js";

/** The host reads JSON of this depth. */
export const MOST_DEPTH = 500;

/** Writes a value that JSON has no form for, or throws `Unfit`. */
type Extension = (value: unknown, depth: number) => string;

class Unfit {
  readonly path: (string | number)[] = [];

  constructor(readonly reason: string) {}
}

/** For results, events and arguments, which programs in any language read as plain JSON. */
export function toSent(value: unknown, what: string, mayHaveBytes = false): string {
  return encode(value, mayHaveBytes ? sentWithBytes : sent, what, "sent as JSON");
}

/** For a result, an event or a message. If that is bytes as a whole, it becomes "b" and base64. */
export function toSentOrBytes(value: unknown, what: string): string {
  return value instanceof Uint8Array ? `b${base64Of(value)}` : toSent(value, what);
}

/** What a value's writer knows of it that a reader with another type cannot see. See fit.ts. */
export interface Notes {
  /** An object or a number in the value. The notes go into its mark, where every reader allows them. */
  readonly carrier: unknown;
  readonly texts: Set<string>;
}

/** The version of an effect's input or result that is not known to be of its declared type. */
export const UNCHECKED = 0;

/** Those of the value that is being written, until their carrier has been met. */
let unwrittenNotes: Notes | undefined;

/** For state and effects. What JSON lacks is written as `{"$": kind, "v": content}`. */
export function toStored(value: unknown, what: string, version = 1, notes?: Notes): string {
  unwrittenNotes = notes;
  try {
    const text = encode(value, stored, what, "stored", version === 1 ? 0 : 1);
    // A bundle that knows no versions would return an unknown mark as it is, but throws at this one.
    return version === 1 ? text : `{"$":"bigint","v":"migrated","version":${version},"of":${text}}`;
  } finally {
    unwrittenNotes = undefined;
  }
}

function encode(value: unknown, extension: Extension, what: string, done: string, depth = 0) {
  try {
    return write(value, extension, depth);
  } catch (error) {
    if (!(error instanceof Unfit)) {
      throw failTurn(error);
    }
    const part = error.path.length === 0 ? "it" : `its ${describePath(error.path)}`;
    throw refusal(`${what} cannot be ${done}: ${part} is ${error.reason}`);
  }
}

function write(value: unknown, extension: Extension, depth: number): string {
  if (unwrittenNotes && Object.is(value, unwrittenNotes.carrier)) {
    const notes = JSON.stringify([...unwrittenNotes.texts]);
    unwrittenNotes = undefined;
    return `${stored(value, depth + 1).slice(0, -1)},"notes":${notes}}`;
  } else if (typeof value === "string") {
    return JSON.stringify(value);
  } else if (typeof value === "number" && Number.isFinite(value)) {
    return Object.is(value, -0) && extension === stored ? "-0" : numberText(value);
  } else if (typeof value === "boolean" || value === null) {
    return String(value);
  } else if (depth >= MOST_DEPTH) {
    throw new Unfit("nested too deeply, or contains itself");
  } else if (Array.isArray(value) && Object.getPrototypeOf(value) === Array.prototype) {
    return writeArray(value, extension, depth + 1);
  } else if (isPlainObject(value) && !(extension === stored && needsMark(value))) {
    return writeObject(value, extension, depth + 1);
  }
  return extension(value, depth + 1);
}

/** An object without a prototype must not come back with members such as `constructor`. */
function needsMark(object: object): boolean {
  return Object.hasOwn(object, "$") || Object.getPrototypeOf(object) === null;
}

/** A reader takes a long run of digits for a `bigint`, so a large `number` gets an exponent. */
function numberText(value: number): string {
  return Math.abs(value) > Number.MAX_SAFE_INTEGER ? value.toExponential() : String(value);
}

function writeArray(array: unknown[], extension: Extension, depth: number): string {
  let text = "";
  for (let index = 0; index < array.length; index++) {
    text += (index === 0 ? "" : ",") + writePart(array[index], index, extension, depth);
  }
  // Indexes come first among the keys.
  const keys = Object.keys(array);
  if (
    keys.length !== array.length ||
    (keys.length > 0 && keys.at(-1) !== String(keys.length - 1))
  ) {
    throw new Unfit("an array with holes or named members; use Array.from() of it");
  }
  refuseSymbolKeys(array);
  return `[${text}]`;
}

function writeObject(object: Record<string, unknown>, extension: Extension, depth: number): string {
  let text = "";
  for (const name of Object.keys(object)) {
    const member = object[name];
    // A reader finds an absent member to be undefined as well.
    if (member !== undefined || extension === stored) {
      text += `${text && ","}${JSON.stringify(name)}:${writePart(member, name, extension, depth)}`;
    }
  }
  refuseSymbolKeys(object);
  return `{${text}}`;
}

function refuseSymbolKeys(object: object): void {
  for (const symbol of Object.getOwnPropertySymbols(object)) {
    if (Object.prototype.propertyIsEnumerable.call(object, symbol)) {
      throw new Unfit("an object with a symbol for a key");
    }
  }
}

function writePart(part: unknown, step: string | number, extension: Extension, depth: number) {
  try {
    return write(part, extension, depth);
  } catch (error) {
    if (error instanceof Unfit) {
      error.path.unshift(step);
    }
    throw error;
  }
}

function sent(value: unknown): string {
  if (typeof value === "bigint") {
    return String(value);
  }
  throw new Unfit(describeValue(value) + adviceFor(value));
}

function sentWithBytes(value: unknown): string {
  return value instanceof Uint8Array ? `"${base64Of(value)}"` : sent(value);
}

function adviceFor(value: unknown): string {
  if (value instanceof Date) {
    return "; send its toISOString() or getTime()";
  } else if (value instanceof Map) {
    return "; send Object.fromEntries() of it";
  } else if (value instanceof Uint8Array) {
    return "; send it in base64";
  }
  return typeof value === "object" ? "; send a plain object or an array" : "";
}

function stored(value: unknown, depth: number): string {
  const [kind, content] = kindAndContentOf(value);
  if (typeof value === "object" && !isPlainObject(value) && hasNamedMembers(value!)) {
    throw new Unfit(`${describeValue(value)} and has named members; put both in a plain object`);
  }
  return `{"$":"${kind}","v":${write(content, stored, depth)}}`;
}

function hasNamedMembers(value: object): boolean {
  // Listing the keys of bytes would make a string of every index.
  return value instanceof Uint8Array
    ? !isDeepStrictEqual(value, value.subarray())
    : Reflect.ownKeys({ ...value }).length > 0;
}

function kindAndContentOf(value: unknown): [string, unknown] {
  if (value === undefined || typeof value === "number" || typeof value === "bigint") {
    return [typeof value, Object.is(value, -0) ? "-0" : String(value)];
  } else if (isPlainObject(value)) {
    refuseSymbolKeys(value);
    return [Object.getPrototypeOf(value) ? "Object" : "Dictionary", Object.entries(value)];
  }
  // An instance of a subclass would come back as one of its parent.
  switch (Object.getPrototypeOf(value)) {
    case Date.prototype:
      return ["Date", (value as Date).getTime()];
    case Map.prototype:
      return ["Map", [...(value as Map<unknown, unknown>)]];
    case Set.prototype:
      return ["Set", [...(value as Set<unknown>)]];
    case Uint8Array.prototype:
      return ["Uint8Array", base64Of(value as Uint8Array)];
    case Buffer.prototype:
      return ["Buffer", base64Of(value as Buffer)];
    default:
      throw new Unfit(describeValue(value));
  }
}

export function base64Of(bytes: Uint8Array): string {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.byteLength).toString("base64");
}

export function isPlainObject(value: unknown): value is Record<string, unknown> {
  if (typeof value !== "object" || value === null) {
    return false;
  }
  const prototype: unknown = Object.getPrototypeOf(value);
  return prototype === Object.prototype || (prototype === null && !isRawJson(value));
}

/** What `JSON.rawJSON` makes has no prototype either. Node 20 lacks that function. */
function isRawJson(value: unknown): boolean {
  return (JSON as { isRawJSON?(value: unknown): boolean }).isRawJSON?.(value) ?? false;
}

/** Names a value's kind. It does not show the value, which may be a secret. */
export function describeValue(value: unknown): string {
  if (value === undefined || value === null || (typeof value === "number" && !isFinite(value))) {
    return String(value);
  } else if (isRawJson(value)) {
    return "made by JSON.rawJSON";
  }
  return typeof value === "object"
    ? `of the class ${value.constructor?.name || "Object"}`
    : `a ${typeof value}`;
}

const MOST_STEPS_SHOWN = 8;

/** Such as `'items[2].price'`. */
export function describePath(path: readonly (string | number)[]): string {
  const steps = path
    .slice(0, MOST_STEPS_SHOWN)
    .map((step, index) => (typeof step === "number" ? `[${step}]` : index ? `.${step}` : step));
  return `'${steps.join("")}${path.length > MOST_STEPS_SHOWN ? "…" : ""}'`;
}
