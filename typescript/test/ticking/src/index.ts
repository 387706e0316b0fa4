import { DurableObject, keepsInstance, readOnly } from "tenure-objects";

// As packages do that tidy their caches. It keeps Node's loop going for good.
const awaitingTick: (() => void)[] = [];
setInterval(() => awaitingTick.splice(0).forEach((resolve) => resolve()), 2);

declare const WebAssembly: { compile(bytes: Uint8Array): Promise<unknown> };

/** It has only a custom section of 2 MiB. */
const LARGE_MODULE = new Uint8Array(13 + (2 << 20));
LARGE_MODULE.set([0, 97, 115, 109, 1, 0, 0, 0, 0, 128, 128, 128, 1]);

@keepsInstance()
export class Hasher extends DurableObject {
  #halves = this.cell("halves", 0);

  leaveAHash() {
    this.#halves.update((n) => n + 1);
    void crypto.subtle
      .digest("SHA-512", new Uint8Array(8 << 20))
      .then(() => this.#halves.update((n) => n + 1));
  }

  compileInATimer() {
    setTimeout(async () => {
      this.#halves.update((n) => n + 1);
      await WebAssembly.compile(LARGE_MODULE);
      this.#halves.update((n) => n + 1);
    }, 10);
  }

  hashInATimerBesideALoop() {
    setTimeout(async () => {
      for (;;) {
        await new Promise((resolve) => setTimeout(resolve, 60_000));
      }
    });
    setTimeout(() => this.leaveAHash(), 10);
  }

  @readOnly
  async halvesAfterATick() {
    await new Promise<void>((resolve) => awaitingTick.push(resolve));
    return this.#halves.get();
  }
}
