import { Violation } from "../errors.js";
import type { Field } from "./frames.js";

const MOST_BYTES_AT_ONCE = 1024 * 1024;

/** What one run of an effect writes to its response. The host has one part of that at a time. */
export class EffectWrites {
  #last: Promise<boolean> = Promise.resolve(true);

  /** The first half of a surrogate pair, which waits for the next text. */
  #held = "";
  #wake: ((isRead: boolean) => void) | undefined;

  constructor(
    private readonly tellHost: (...fields: Field[]) => void,
    private readonly signal: AbortSignal,
  ) {
    signal.addEventListener("abort", () => this.answered(false));
  }

  add(data: string | Uint8Array): Promise<boolean> {
    this.signal.throwIfAborted();
    if (typeof data !== "string" && !(data instanceof Uint8Array)) {
      throw new Violation("an effect can write only a string or a Uint8Array");
    }
    const bytes = this.#bytesOf(data);
    this.#last = this.#last.then((isRead) => isRead && this.#send(bytes));
    return this.#last;
  }

  /** Resolves once the host has all of it, even what the effect has not awaited. */
  async drained(): Promise<void> {
    // An effect may stop anywhere once nobody reads its response.
    if (await this.#last) {
      requireWhole(this.#held);
    }
  }

  answered(isRead: boolean): void {
    this.#wake?.(isRead);
  }

  #bytesOf(data: string | Uint8Array): Buffer {
    if (typeof data !== "string") {
      requireWhole(this.#held);
      // It is a copy, since the caller may fill its array again.
      return Buffer.from(data);
    }
    const all = this.#held + data;
    const whole = /[\ud800-\udbff]/.test(all.slice(-1)) ? all.slice(0, -1) : all;
    requireWhole(whole);
    this.#held = all.slice(whole.length);
    return Buffer.from(whole);
  }

  async #send(bytes: Buffer): Promise<boolean> {
    let at = 0;
    let isRead = true;
    do {
      if (this.signal.aborted) {
        return false;
      }
      this.tellHost("write", bytes.toString("base64", at, (at += MOST_BYTES_AT_ONCE)));
      isRead = await new Promise<boolean>((wake) => (this.#wake = wake));
    } while (isRead && at < bytes.length);
    return isRead;
  }
}

function requireWhole(text: string): void {
  if (!text.isWellFormed()) {
    throw new Violation("an effect has written half of a surrogate pair");
  }
}
