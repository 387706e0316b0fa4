import * as nodeTimers from "node:timers";
import { createGzip } from "node:zlib";
import { DurableObject, keepsInstance, readOnly, Rejected } from "tenure-objects";

// As packages do that tidy their caches. It keeps Node's loop going for good.
const awaitingTick: (() => void)[] = [];
setInterval(() => awaitingTick.splice(0).forEach((resolve) => resolve()), 2);

nodeTimers.setInterval(() => {}, 60_000);

(function tidyAgain() {
  setTimeout(tidyAgain, 3);
})();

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

  #lock: Promise<unknown> = Promise.resolve();

  hashAndTakeALockInATimer() {
    setTimeout(async () => {
      await crypto.subtle.digest("SHA-512", new Uint8Array(1));
      await (this.#lock = this.#lock.then(async () => {
        this.#halves.update((n) => n + 1);
        await new Promise((resolve) => setTimeout(resolve, 300));
      }));
    }, 10);
  }

  @readOnly
  async halvesAfterATick() {
    await new Promise<void>((resolve) => awaitingTick.push(resolve));
    return this.#halves.get();
  }
}

/** Each method leaves work behind whose start Node does not report. */
@keepsInstance()
export class Packer extends DurableObject {
  #halves = this.cell("halves", 0);
  #gzip = createGzip().resume();

  open() {}

  leave({ work }: { work: "gzip" | "wasm" }) {
    this.#halves.update((n) => n + 1);
    const done =
      work === "wasm"
        ? WebAssembly.compile(LARGE_MODULE)
        : new Promise((resolve) => this.#gzip.write(new Uint8Array(8 << 20), resolve));
    void done.then(() => this.#halves.update((n) => n + 1));
  }

  async hashBesideARefusal({ writes }: { writes: boolean }) {
    const hashing = crypto.subtle.digest("SHA-512", new Uint8Array(8 << 20));
    await Promise.all([
      hashing.then(() => writes && this.#halves.set(-1)),
      Promise.reject(new Rejected("no")),
    ]);
  }

  @readOnly
  halves() {
    return this.#halves.get();
  }

  #calls = 0;

  /** It waits, so that anything which an earlier turn has left would run in this one. */
  async halvesAndCalls() {
    await new Promise((resolve) => setTimeout(resolve, 200));
    return [this.#halves.get(), ++this.#calls];
  }
}

@keepsInstance()
export class Game extends DurableObject {
  #ticks = 0;
  #loop = setInterval(() => this.#ticks++, 1);

  @readOnly
  async awaitTicks() {
    while (this.#ticks < 3) {
      await new Promise((resolve) => setTimeout(resolve, 1));
    }
    return this.#loop.hasRef();
  }
}

@keepsInstance()
export class ChainedGame extends DurableObject {
  #tick = (): unknown => setTimeout(this.#tick, 1);
  #first = this.#tick();

  @readOnly
  async pause() {
    await new Promise((resolve) => setTimeout(resolve, 50));
    return this.#first !== undefined;
  }
}

@keepsInstance()
export class Engine extends DurableObject {
  #loaded = WebAssembly.compile(LARGE_MODULE).then(() => setInterval(() => {}, 1000));

  @readOnly
  score() {
    return 0;
  }

  @readOnly
  async tickInARead() {
    await this.#loaded;
    setTimeout(() => {}, 1000);
  }
}

@keepsInstance()
export class SavingGame extends DurableObject {
  #ticks = this.cell("ticks", 0);
  #loop = setInterval(() => this.#ticks.update((n) => n + 1), 1);

  @readOnly
  async pause() {
    await new Promise((resolve) => setTimeout(resolve, 50));
    return this.#loop.hasRef();
  }
}

/** As a logger does that batches its lines. */
let isLogging = false;
setInterval(() => isLogging && setTimeout(() => {}, 1000), 1).unref();

let goOn = () => {};

export class Neighbour extends DurableObject {
  async startLogging() {
    isLogging = true;
    await new Promise((resolve) => setTimeout(resolve, 30));
    isLogging = false;
    return "done";
  }

  leaveABranch() {
    void new Promise<void>((resolve) => (goOn = resolve)).then(() => setTimeout(() => {}, 1000));
  }

  async letItGoOn() {
    goOn();
    await new Promise((resolve) => setTimeout(resolve, 10));
    return "done";
  }
}
