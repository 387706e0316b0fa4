// Within JSON, bytes are a string in base64. A result, an event or a message that is bytes as a
// whole comes as a raw body or a binary frame instead, and so can be told from text.

import type { Json } from "./json.js";

/** A function takes only so many arguments. */
const CHUNK_BYTES = 0x4000;
const LINE_FEED = 10;

/** Decodes bytes that are a member of a result or an event, and so have come as base64. */
export function fromBase64(text: string): Uint8Array {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let i = 0; i < bytes.length; i++) {
    bytes[i] = binary.charCodeAt(i);
  }
  return bytes;
}

export function toBase64(bytes: Uint8Array): string {
  let binary = "";
  for (let i = 0; i < bytes.length; i += CHUNK_BYTES) {
    binary += Reflect.apply(String.fromCharCode, null, bytes.subarray(i, i + CHUNK_BYTES));
  }
  return btoa(binary);
}

/** Arrays of wider numbers do not count, since their bytes depend on the machine. */
export function asBytes(value: unknown): Uint8Array | undefined {
  if (typeof value !== "object") {
    return undefined;
  }
  const kind = Object.prototype.toString.call(value);
  if (ArrayBuffer.isView(value) && /8|DataView/.test(kind)) {
    return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  }
  return kind.endsWith("ArrayBuffer]") ? new Uint8Array(value as ArrayBuffer) : undefined;
}

/** A binary frame is a line of JSON, followed by the bytes of its data. */
export function parseFrame(message: string | ArrayBuffer, json: Json): any {
  if (typeof message === "string") {
    return json.parse(message);
  }
  const bytes = new Uint8Array(message);
  const end = bytes.indexOf(LINE_FEED);
  const head = json.parse(new TextDecoder().decode(bytes.subarray(0, end)));
  return { ...head, data: bytes.slice(end + 1) };
}
