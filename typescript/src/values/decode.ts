import { randomUUID } from "node:crypto";

/** Every integer of up to 15 digits is safe. */
const LONG_INTEGER = /(?<![.\d])\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** A fraction needs as many digits, or such an exponent, to be rounded to a whole number. */
const LONG_NUMBER = /[\d.]{16}|\d[eE]-\d{3}/;
const NUMBER_PARTS = /^-?(\d+)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;

/** A fraction whose nearest `number` is whole. It must not pass for an integer. */
export class RoundedFraction {
  constructor(readonly nearest: number) {}
}

/** As `JSON.parse`, but a whole number that a `number` could not hold exactly is a `bigint`. */
export function parseJson(text: string): unknown {
  return parse(text, LONG_INTEGER, bigintIn);
}

/** The same for a value that a schema will read, which may therefore have a `RoundedFraction`. */
export function parseArguments(text: string): unknown {
  return parse(text, LONG_NUMBER, (token) => bigintIn(token) ?? roundedFractionIn(token));
}

function bigintIn(token: string): bigint | undefined {
  return /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? BigInt(token) : undefined;
}

function roundedFractionIn(token: string): RoundedFraction | undefined {
  if (!Number.isInteger(Number(token))) {
    return undefined;
  }
  const [, whole = "", fraction = "", exponent = "0"] = NUMBER_PARTS.exec(token)!;
  const afterPoint = (whole + fraction).slice(Math.max(0, whole.length + Number(exponent)));
  return /[1-9]/.test(afterPoint) ? new RoundedFraction(Number(token)) : undefined;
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

/** Reads what `toStored` has written. */
export function fromStored(text: string): unknown {
  const value = parseJson(text);
  return text.includes('{"$":') ? restore(value) : value;
}

function restore(value: any): unknown {
  if (typeof value !== "object" || value === null) {
    return value;
  }
  for (const name of Array.isArray(value) ? value.keys() : Object.keys(value)) {
    value[name] = restore(value[name]);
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
