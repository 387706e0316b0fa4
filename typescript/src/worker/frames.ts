// The pipes to the host. A frame is its length, and then fields of UTF-8, each after its own length.
// A length has four bytes, the highest first. A frame for the host holds one such frame for each
// request. The other side is the Java package io.tenure.runtime.script.

import { readSync, writeSync } from "node:fs";
import { describeValue } from "../values/encode.js";
import { refusal } from "./running.js";

export const FROM_HOST = 3;
const TO_HOST = 4;
const LENGTH_BYTES = 4;
const USUAL_BYTES = 64 * 1024;

/** Up to this length, copying ASCII in JavaScript is quicker than a call into Node. */
const SHORT_TEXT = 24;

/** A list travels as its length, and then its elements. */
export type Field = string | number | boolean | readonly string[];

/** Ends the process at once. Code may have replaced `process.exit`, and must not run any more. */
export const quit: () => never = process.kill.bind(process, process.pid, "SIGKILL") as () => never;

/** Gathers requests, and sends them as one frame. */
export class Outbox {
  #bytes = Buffer.allocUnsafeSlow(USUAL_BYTES);
  #end = LENGTH_BYTES;

  get size(): number {
    return this.#end;
  }

  /** If this throws, it has added nothing. */
  add(request: readonly Field[]): void {
    let end = this.#end + LENGTH_BYTES;
    for (const field of request) {
      if (typeof field === "number") {
        end = this.#put(String(field), end);
      } else if (typeof field === "boolean") {
        end = this.#put(field ? "1" : "", end);
      } else if (Array.isArray(field)) {
        end = this.#put(String(field.length), end);
        for (const element of field) {
          end = this.#put(element, end);
        }
      } else {
        end = this.#put(field, end);
      }
    }
    this.#bytes.writeUInt32BE(end - this.#end - LENGTH_BYTES, this.#end);
    this.#end = end;
  }

  /** Drops the requests that were added since it had this size. */
  cutTo(size: number): void {
    this.#end = size;
  }

  send(): void {
    const end = this.#end;
    this.#bytes.writeUInt32BE(end - LENGTH_BYTES, 0);
    for (let at = 0; at < end;) {
      at += writeSync(TO_HOST, this.#bytes, at, end - at);
    }
    this.#end = LENGTH_BYTES;
    if (this.#bytes.length > 16 * USUAL_BYTES) {
      this.#bytes = Buffer.allocUnsafeSlow(USUAL_BYTES);
    }
  }

  #put(text: unknown, at: number): number {
    if (typeof text !== "string") {
      throw refusal(`a name or a key must be a string, but is ${describeValue(text)}`);
    }
    const start = at + LENGTH_BYTES;
    if (start + 3 * text.length > this.#bytes.length) {
      this.#makeRoom(start + Buffer.byteLength(text), at);
    }
    const bytes = this.#bytes;
    let length = 0;
    while (length < text.length && text.length <= SHORT_TEXT && text.charCodeAt(length) < 0x80) {
      bytes[start + length] = text.charCodeAt(length++);
    }
    if (length < text.length) {
      if (!text.isWellFormed()) {
        throw refusal("a name, a key or a text for SQL has half of a surrogate pair");
      }
      length = bytes.write(text, start);
    }
    bytes.writeUInt32BE(length, at);
    return start + length;
  }

  #makeRoom(neededBytes: number, usedBytes: number): void {
    if (neededBytes > this.#bytes.length) {
      const larger = Buffer.allocUnsafeSlow(Math.max(neededBytes, 2 * this.#bytes.length));
      this.#bytes.copy(larger, 0, 0, usedBytes);
      this.#bytes = larger;
    }
  }
}

/** Collects the host's bytes, and cuts them into frames. */
export class Inbox {
  #bytes = Buffer.allocUnsafeSlow(USUAL_BYTES);
  #start = 0;
  #end = 0;

  /** Blocks until a whole frame has come. It ends the process if the host has gone. */
  receive(): string[] {
    let frame = this.take();
    while (frame === undefined) {
      this.#makeRoom(1);
      this.#end += this.#read();
      frame = this.take();
    }
    return frame;
  }

  /** For a process that must not block, and so reads the pipe by itself. */
  append(chunk: Buffer): void {
    this.#makeRoom(chunk.length);
    this.#end += chunk.copy(this.#bytes, this.#end);
  }

  take(): string[] | undefined {
    let at = this.#start + LENGTH_BYTES;
    const end = at > this.#end ? Infinity : at + this.#bytes.readUInt32BE(this.#start);
    if (end > this.#end) {
      return undefined;
    }
    const fields: string[] = [];
    while (at < end) {
      const start = at + LENGTH_BYTES;
      at = start + this.#bytes.readUInt32BE(at);
      fields.push(this.#bytes.toString("utf8", start, at));
    }
    this.#start = end;
    if (end === this.#end) {
      this.#start = this.#end = 0;
      if (this.#bytes.length > 16 * USUAL_BYTES) {
        this.#bytes = Buffer.allocUnsafeSlow(USUAL_BYTES);
      }
    }
    return fields;
  }

  #read(): number {
    try {
      const room = this.#bytes.length - this.#end;
      return readSync(FROM_HOST, this.#bytes, this.#end, room, null) || quit();
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code === "EINTR") {
        return 0;
      }
      throw error;
    }
  }

  #makeRoom(moreBytes: number): void {
    if (this.#end + moreBytes > this.#bytes.length) {
      const keptBytes = this.#end - this.#start;
      const fresh = Buffer.allocUnsafeSlow(Math.max(USUAL_BYTES, 2 * (keptBytes + moreBytes)));
      this.#end = this.#bytes.copy(fresh, 0, this.#start, this.#end);
      this.#start = 0;
      this.#bytes = fresh;
    }
  }
}

export const toHost = new Outbox();
export const fromHost = new Inbox();
