import { setTimeout as sleep } from "node:timers/promises";
import { DurableObject, readOnly, Rejected } from "tenure-objects";
import { greetingIn } from "./greetings/index.cjs";

/** Wakes the promise that an earlier turn of this process has left behind. */
let wakeLeftover = () => {};

/** A run that was abandoned in its pause would block this for the rest of its process's life. */
let queue: Promise<unknown> = Promise.resolve();

/** Code that catches too much, or awaits too little. */
export class Till extends DurableObject {
  #stored = this.cell("total", 0);
  #cached = this.#stored.get();
  #things = this.map<unknown>("things");

  addAndCatch({
    mistake,
  }: {
    mistake: "value" | "key" | "event" | "message" | "getter" | "sql";
  }): void {
    const mistakes = {
      value: () => this.#things.set("a", /a/),
      key: () => this.#things.set("\ud800", 1),
      event: () => this.emit(NaN),
      message: () => this.object("till", "other").send("take", { anything: new Date() }),
      getter: () =>
        this.#things.set("a", {
          get b() {
            throw new RangeError();
          },
        }),
      sql: () => this.sql.execute("SELECT ?", NaN),
    };
    try {
      this.#stored.set(++this.#cached);
      mistakes[mistake]();
    } catch {
      // The turn has to fail all the same.
    }
  }

  addAndThrowInMicrotask() {
    this.#stored.set(++this.#cached);
    queueMicrotask(() => {
      throw new RangeError();
    });
  }

  addTooLate() {
    void new Promise<void>((wake) => {
      wakeLeftover = wake;
    })
      .then(() => this.#stored.set(++this.#cached))
      .catch(() => {});
  }

  async wakeLeftoverAndSave() {
    wakeLeftover();
    await sleep(1);
    this.#stored.set(this.#cached);
  }

  @readOnly
  total() {
    return this.#cached;
  }

  take({ bytes }: { bytes?: Uint8Array; anything?: unknown }): unknown {
    return bytes;
  }

  passBytes({ hidesSome }: { hidesSome: boolean }): boolean {
    const bytes = new Uint8Array([1]);
    const args = { bytes, anything: hidesSome ? [bytes] : null };
    return this.object(Till, "other").call("take", args) instanceof Uint8Array;
  }

  async backOff({ pause }: { pause: "timer" | "blocking" | "clock" }): Promise<number> {
    const endMillis = Date.now() + 600_000;
    const pauses = {
      timer: () => sleep(600_000),
      blocking: () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 600_000),
      async clock() {
        while (Date.now() < endMillis) {
          await sleep(100);
        }
      },
    };
    const attempt = () => this.object(Till, "other").call("total");
    const result = queue.then(attempt).catch(async () => {
      await pauses[pause]();
      return attempt();
    });
    queue = result.catch(() => {});
    return result;
  }

  greet({ language }: { language: string }): string {
    return greetingIn(language);
  }

  insist(): number {
    for (;;) {
      try {
        return this.object(Till, "other").call("total");
      } catch (error) {
        if (error instanceof Rejected) {
          throw error;
        }
      }
    }
  }
}
