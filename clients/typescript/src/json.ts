// JSON.stringify writes what it does not understand as {} or null, or leaves it out, and says
// nothing. An object would then save something other than what its caller gave. So every value is
// checked here before it is sent.

import { asBytes, toBase64 } from "./bytes.js";
import { marked, parseExactly, withoutMarks } from "./numbers.js";

export interface Json {
  parse(text: string): any;
  stringify(value: unknown): string | undefined;
}

/** The given library, or else the built-in one, made to throw on a value that it would change. */
export function strictJson(library?: Json): Json {
  if (library === undefined) {
    return {
      parse: parseExactly,
      stringify: (value) => withoutMarks(JSON.stringify(value, keepWhole)),
    };
  }
  return {
    parse: (text) => library.parse(text),
    stringify(given) {
      const value = withBase64(given);
      checkFor(library, value);
      return library.stringify(value);
    },
  };
}

/** Another library may take no replacer, so plain objects and arrays are copied for it. */
function withBase64(value: unknown): unknown {
  const bytes = asBytes(value);
  if (bytes !== undefined) {
    return toBase64(bytes);
  }
  if (Array.isArray(value)) {
    demandWhole(value);
    return value.map(withBase64);
  }
  return value && Object.getPrototypeOf(value) === Object.prototype
    ? Object.fromEntries(Object.entries(value).map(([name, it]) => [name, withBase64(it)]))
    : value;
}

/** The traces of a private field in a class's source. */
const PRIVATE_FIELD = [
  /\.#[\w$]+(?![\w$(])/,
  /[{;}\n][ \t]*#[a-z_$][\w$]*\s*[=;}]/i,
  // What tsc, esbuild and Babel make of one before ES2022.
  /\b(_[\w$]+\.set|__privateGet|_classPrivateFieldInitSpec)\(this,/,
  /\b__privateAdd\(this, [\w$]+,/,
  // The same, once a minifier has shortened the names.
  /[^\w$.][\w$]{1,2}(\.set\(this,|\(this,[\w$]{1,2},)/,
];

/** Throws if JSON would not have all of this object's own data. Its members are not examined. */
export function demandWhole(value: object): void {
  const loss = lossInObject(value);
  if (loss !== undefined) {
    throw refusal("", loss);
  }
}

type Holder = Record<string, unknown>;

/** A host reads the strings "NaN", "Infinity" and "-Infinity" as those numbers. */
function keepWhole(this: Holder, name: string, value: unknown): unknown {
  if (typeof value === "bigint" || Object.is(value, -0)) {
    return marked(typeof value === "bigint" ? value : "-0");
  }
  if (typeof value === "number") {
    // JavaScript prints such an integer with its last digits rounded, and a long would keep those.
    if (Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) < 1e21) {
      return marked(BigInt(value));
    }
    return Number.isFinite(value) ? value : String(value);
  }
  // Node's Buffer has a toJSON, so this looks at the member itself.
  const bytes = asBytes(this[name]) ?? asBytes(value);
  if (bytes !== undefined) {
    return toBase64(bytes);
  }
  const loss = lossIn(this, name, value);
  if (loss !== undefined) {
    throw refusal(name, loss);
  }
  return value;
}

/** Another library is trusted with a value if it writes it otherwise than the built-in one. */
function checkFor(library: Json, root: unknown): void {
  JSON.stringify(root, function (this: Holder, name: string, value: unknown) {
    const loss = lossIn(this, name, value);
    if (loss === undefined) {
      return typeof value === "bigint" ? null : value;
    }
    if (library.stringify(this[name]) === JSON.stringify(this[name])) {
      throw refusal(name, loss);
    }
    return null;
  });
}

function refusal(name: string, loss: string): TypeError {
  return new TypeError(`JSON cannot carry ${name ? `"${name}"` : "this value"}: it is ${loss}`);
}

/** Describes a member that would not arrive as it is. `value` is what its `toJSON` made of it. */
function lossIn(holder: Holder, name: string, value: unknown): string | undefined {
  switch (typeof value) {
    case "function":
    case "symbol":
      return `a ${typeof value}`;
    case "number":
      return Number.isFinite(value) ? undefined : String(value);
    case "undefined":
      return Array.isArray(holder) ? "undefined, in an array; use null" : undefined;
    case "object":
      if (value === null) {
        return kindOf(holder[name]) === "Date" ? "an invalid Date" : undefined;
      }
      return lossInObject(value);
    default:
      return undefined;
  }
}

function lossInObject(value: object): string | undefined {
  if (Array.isArray(value)) {
    return Object.keys(value).length > value.length ? "an array with a named member" : undefined;
  }
  const prototype: object | null = Object.getPrototypeOf(value);
  if (prototype === null || prototype === Object.prototype) {
    return undefined;
  }
  const kind = kindOf(value);
  if (kind === "String" || kind === "Boolean" || (kind === "Number" && isFinite(Number(value)))) {
    return undefined;
  }
  if (ArrayBuffer.isView(value) || /^((Shared)?ArrayBuffer|Blob|File)$/.test(kind)) {
    return `binary (${kind}); pass its bytes as a Uint8Array, which a byte[] takes`;
  }
  if (kind !== "Object" || hidesData(value, prototype)) {
    const className = value.constructor?.name || kind;
    return `of the class ${className}; pass a plain object or an array, or give it a toJSON method`;
  }
  return undefined;
}

/** Such as "Map". Unlike `instanceof`, this also knows the values of other frames and contexts. */
function kindOf(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/**
 * JSON has only an object's own, enumerable members. An instance keeps its data elsewhere if it
 * inherits some, has private fields, or has methods or getters but no such member for them to use.
 */
function hidesData(instance: object, prototype: object): boolean {
  const parent: object | null = Object.getPrototypeOf(prototype);
  if (parent === null) {
    return false;
  }
  const source = String(prototype.constructor);
  const mayCallPrivateMethod = source.includes(".#");
  const members = Object.values(Object.getOwnPropertyDescriptors(prototype));
  return (
    members.some(({ enumerable, value }) => enumerable && typeof value !== "function") ||
    PRIVATE_FIELD.some((trace) => trace.test(source)) ||
    (!mayCallPrivateMethod &&
      members.some(({ get }) => get !== undefined && needsMoreThanMembers(instance, get))) ||
    (Reflect.ownKeys(prototype).length > 1 && Object.keys(instance).length === 0) ||
    hidesData(instance, parent)
  );
}

/** Whether a getter has a value for the instance, and none for a copy of its public members. */
function needsMoreThanMembers(instance: object, get: () => unknown): boolean {
  const hasValue = (target: object) => {
    try {
      return get.call(target) !== undefined;
    } catch {
      return false;
    }
  };
  const copy: object = Object.setPrototypeOf({ ...instance }, Object.getPrototypeOf(instance));
  return hasValue(instance) && !hasValue(copy);
}
