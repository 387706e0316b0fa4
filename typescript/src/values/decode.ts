import { randomUUID } from "node:crypto";

/** Every integer of up to 15 digits is safe. */
const LONG_INTEGER = /(?<![.\d])\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
const STRING_OR_BRACE = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]/g;

/** A fraction needs as many digits, or such an exponent, to be rounded to a whole number. */
const LONG_NUMBER = /[\d.]{16}|\d[eE]-\d{3}/;
const NUMBER_PARTS = /^-?(\d+)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;

/** A fraction whose nearest `number` is whole. It must not pass for an integer. */
export class RoundedFraction {
  constructor(readonly nearest: number) {}
}

/** A whole number with a point or an exponent, which a `number` could not hold exactly. */
export class WholeDecimal {
  constructor(readonly exact: bigint) {}
}

/** As `JSON.parse`, but a whole number that a `number` could not hold exactly is a `bigint`. */
export function parseJson(text: string): unknown {
  return parse(text, LONG_INTEGER, bigintIn);
}

/** The same for a value that a schema will read, which may therefore have the classes above. */
export function parseArguments(text: string): unknown {
  return parse(text, LONG_NUMBER, (token) => bigintIn(token) ?? decimalIn(token));
}

function bigintIn(token: string): bigint | undefined {
  return /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? BigInt(token) : undefined;
}

function decimalIn(token: string): RoundedFraction | WholeDecimal | undefined {
  const nearest = Number(token);
  if (!Number.isInteger(nearest)) {
    return undefined;
  }
  const { digits, point } = digitsOf(token);
  if (/[1-9]/.test(digits.slice(point))) {
    return new RoundedFraction(nearest);
  } else if (Number.isSafeInteger(nearest)) {
    return undefined;
  }
  const exact = wholeIn(token);
  // With an exponent and the fewest digits, it is how a `number` or a Java double is written.
  const isNumber =
    exact === BigInt(nearest) || (/e/i.test(token) && exact === wholeIn(nearest.toExponential()));
  return isNumber ? undefined : new WholeDecimal(exact);
}

function digitsOf(token: string): { digits: string; point: number } {
  const [, whole = "", fraction = "", exponent = "0"] = NUMBER_PARTS.exec(token)!;
  return { digits: whole + fraction, point: Math.max(0, whole.length + Number(exponent)) };
}

function wholeIn(token: string): bigint {
  const { digits, point } = digitsOf(token);
  return BigInt(digits.slice(0, point).padEnd(point, "0")) * (token.startsWith("-") ? -1n : 1n);
}

/** A name that one object in this valid JSON has twice. `JSON.parse` keeps only its last value. */
export function repeatedNameIn(json: string): string | undefined {
  if (!json.includes(",")) {
    return undefined;
  }
  const open: Set<string>[] = [];
  for (const [token, quoted, colon] of json.matchAll(STRING_OR_BRACE)) {
    if (token === "{") {
      open.push(new Set());
    } else if (token === "}") {
      open.pop();
    } else if (colon) {
      const name = JSON.parse(quoted!) as string;
      if (open.at(-1)!.has(name)) {
        return name;
      }
      open.at(-1)!.add(name);
    }
  }
  return undefined;
}

/** If the text has the sign, `special` is asked for each number, and may give another value for it. */
function parse(text: string, sign: RegExp, special: (token: string) => unknown): unknown {
  const value: unknown = JSON.parse(text);
  if (!sign.test(text)) {
    return value;
  }
  // Node 20 does not show a reviver the source of a number. So such numbers become marked strings.
  const mark = randomUUID();
  const specials: unknown[] = [];
  const marked = text.replace(STRING_OR_NUMBER, (token) => {
    const other = token.startsWith('"') ? undefined : special(token);
    return other === undefined ? token : `"${mark}${specials.push(other) - 1}"`;
  });
  return specials.length === 0
    ? value
    : JSON.parse(marked, (_, part: unknown) =>
        typeof part === "string" && part.startsWith(mark)
          ? specials[Number(part.slice(mark.length))]
          : part,
      );
}

/** Reads an event or a message. The host puts a line feed after one that is bytes as a whole. */
export function parseJsonOrBytes(text: string): unknown {
  const value = parseJson(text);
  return text.endsWith('"\n') ? new Uint8Array(Buffer.from(value as string, "base64")) : value;
}

/** A value, and what `toStored` was told of it. */
export interface Stored {
  value: unknown;
  version: number;
  notes: ReadonlySet<string>;
}

const NO_NOTES: ReadonlySet<string> = new Set();

/** Reads what `toStored` has written. */
export function readStored(text: string): Stored {
  const stored: Stored = { value: parseJson(text), version: 1, notes: NO_NOTES };
  if (text.includes('{"$":')) {
    stored.value = restore(stored.value, stored);
  }
  return stored;
}

export function fromStored(text: string): unknown {
  return readStored(text).value;
}

function restore(value: any, whole: Stored): unknown {
  if (typeof value !== "object" || value === null) {
    return value;
  }
  for (const name of Array.isArray(value) ? value.keys() : Object.keys(value)) {
    value[name] = restore(value[name], whole);
  }
  if (value.$ !== undefined && value.version !== undefined) {
    whole.version = value.version;
    return value.of;
  } else if (value.$ !== undefined && value.notes !== undefined) {
    whole.notes = new Set(value.notes);
  }
  switch (value.$) {
    case "undefined":
      return undefined;
    case "null":
      return null;
    case "number":
      return Number(value.v);
    case "bigint":
      return BigInt(value.v);
    case "Object":
      return Object.fromEntries(value.v);
    case "Dictionary":
      return Object.setPrototypeOf(Object.fromEntries(value.v), null);
    case "Date":
      return new Date(value.v);
    case "Map":
      return new Map(value.v);
    case "Set":
      return new Set(value.v);
    case "Uint8Array":
      return new Uint8Array(Buffer.from(value.v, "base64"));
    case "Buffer":
      return Buffer.from(value.v, "base64");
    default:
      return value;
  }
}
