import { randomUUID } from "node:crypto";

/** Every integer of up to 15 digits is safe. */
const LONG_INTEGER = /(?<![.\d])\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** As `JSON.parse`, but a whole number that a `number` could not hold exactly is a `bigint`. */
export function parseJson(text: string): unknown {
  const value: unknown = JSON.parse(text);
  if (text.length < 16 || !LONG_INTEGER.test(text)) {
    return value;
  }
  // Node 20 does not show a reviver the source of a number. So such numbers become marked strings.
  const mark = randomUUID();
  const marked = text.replace(STRING_OR_NUMBER, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${mark}${token}"` : token,
  );
  return marked.length === text.length
    ? value
    : JSON.parse(marked, (_, part: unknown) =>
        typeof part === "string" && part.startsWith(mark) ? BigInt(part.slice(mark.length)) : part,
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
