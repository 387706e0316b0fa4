import { writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { DurableObject, readOnly } from "tenure-objects";

function hoard(make: () => unknown): never {
  for (const heap = []; ;) {
    heap.push(make());
  }
}

function loop(): never {
  for (;;);
}

const chain = (): unknown => void Promise.resolve().then(chain);
const recurse = (): number => recurse() + 1;

export const HARMS: Record<string, () => unknown> = {
  loop,
  chain,
  recurse,
  regex: () => /(a+)+$/.test(`${"a".repeat(60)}b`),
  objects: () => hoard(() => Array.from({ length: 10_000 }).fill(0.5)),
  buffers: () => hoard(() => new Uint8Array(16 << 20).fill(1)),
  split: () => "x".repeat(2e8).split("").length,
  exit: () => process.exit(1),
  abort: () => process.abort(),
};

const lateErrors: string[] = [];
let wakeSleeper = () => {};

/** A package such as lru-cache saves a reading of the clock, and has a timer forget it. */
let hasSavedClock = false;
let isCached = false;

/** A package such as p-limit starts each task once the one before has ended. */
let lastTask = Promise.resolve();

/** Code that goes wrong in the ways that a host has to survive. */
export class Rogue extends DurableObject {
  #count = this.cell("count", 0);

  /** It makes the worker keep the instance between turns. */
  #sleepers = 0;

  harm({ name }: { name: string }) {
    this.add();
    HARMS[name]!();
  }

  add() {
    return this.#count.update((n) => n + 1);
  }

  @readOnly
  get() {
    return this.#count.get();
  }

  print() {
    console.log("through the console");
    writeSync(1, "straight to standard output\n");
    return process.pid;
  }

  forgetAwait() {
    void Promise.resolve().then(() => this.add());
  }

  leaveTimers() {
    setTimeout(() => this.add(), 1);
    setInterval(loop, 50);
    void sleep(50).then(loop);
  }

  /** Returns whether an earlier turn's reading was still there. */
  saveClock() {
    const wasSaved = hasSavedClock;
    hasSavedClock = true;
    setTimeout(() => (hasSavedClock = false), 20).unref();
    return wasSaved;
  }

  /** As `saveClock`, for a package that does not mark its timer. */
  cacheBriefly() {
    const wasCached = isCached;
    isCached = true;
    setTimeout(() => (isCached = false), 20);
    return wasCached;
  }

  async addInTime() {
    const limit = setTimeout(loop, 60_000);
    const adding = Promise.resolve().then(() => this.add());
    void adding
      .then()
      .then()
      .then()
      .finally(() => clearTimeout(limit));
    return adding;
  }

  async queueTask({ fails }: { fails: boolean }) {
    lastTask = lastTask.then(() => sleep(50));
    if (fails) {
      throw new RangeError("the task is left behind");
    }
    await lastTask;
  }

  /** The loop begins in the next `wakeAndWait` of this process. */
  leaveLoop() {
    const woken = new Promise<void>((wake) => (wakeSleeper = wake));
    void Promise.all([woken, crypto.subtle.digest("SHA-256", new Uint8Array(1))]).then(loop);
  }

  /** The same, from a turn that starts nothing but a promise. */
  leaveHarm({ name }: { name: string }) {
    void new Promise<void>((wake) => (wakeSleeper = wake)).then(HARMS[name]);
  }

  leaveSleeper() {
    void new Promise<void>((wake) => (wakeSleeper = wake))
      .then(() => this.add())
      .catch((error: Error) => lateErrors.push(error.message));
    return ++this.#sleepers;
  }

  async wakeAndWait() {
    wakeSleeper();
    await sleep(120);
    return lateErrors;
  }

  async dropRejection() {
    this.add();
    void Promise.reject(new SyntaxError("nobody handles this"));
  }

  async waitForEver() {
    await new Promise(() => {});
  }

  async fetchInTurn() {
    await fetch("data:,text");
  }

  overflowWhileAsking() {
    const dive = (): void => {
      this.add();
      this.now();
      dive();
    };
    try {
      dive();
    } catch {
      throw new RangeError("the stack has overflowed");
    }
  }

  writeForEver() {
    for (;;) {
      this.emit("x".repeat(10_000));
    }
  }
}
