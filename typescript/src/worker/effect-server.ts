// Runs any number of effects at once. Each frame to the host begins with the id of an effect's run.
// The host has to know whose code is running, should the process block or die, so it is told
// whenever that changes.

import { AsyncLocalStorage, createHook } from "node:async_hooks";
import { Socket } from "node:net";
import type { EffectContext } from "../effects.js";
import { Violation } from "../errors.js";
import { toSentOrBytes } from "../values/encode.js";
import { EffectSteps } from "./effect-steps.js";
import { decodeForEffect, encodeForEffect } from "./effect-values.js";
import { EffectWrites } from "./effect-writes.js";
import { endingFor, traceOf } from "./failures.js";
import { type Field, FROM_HOST, fromHost, quit, toHost } from "./frames.js";
import { effects } from "./registry.js";

/** An effect that does not await its events must not take all of the host's room for them. */
const MOST_UNSAVED_EVENT_CHARS = 16 * 1024 * 1024;
const EVENT_OVERHEAD_CHARS = 128;

const present = new AsyncLocalStorage<EffectRun>();
const runs = new Map<string, EffectRun>();
const unstarted: [run: EffectRun, fields: string[]][] = [];
let announcedId = "0";

function report(id: string, ...fields: Field[]): void {
  announcedId = id;
  toHost.add([id, ...fields]);
  toHost.send();
}

class EffectRun {
  readonly #stop = new AbortController();
  readonly #unsaved: { chars: number; resolve: () => void }[] = [];
  #unsavedChars = 0;
  #steps: EffectSteps | undefined;
  #writes: EffectWrites | undefined;

  constructor(readonly id: string) {}

  async start([name = "", input = "", key = "", epoch, ...settings]: string[]): Promise<void> {
    const code = effects.named(name);
    if (code === undefined) {
      return this.end(["unknown"]);
    }
    const context: EffectContext = {
      key,
      epoch: Number(epoch),
      signal: this.#stop.signal,
      config: (wanted, fallback) => settingIn(settings, wanted, fallback),
      emit: (data) => this.#emit(toSentOrBytes(data, "the event")),
      write: (data) => this.writes().add(data),
      step: (step, work) => this.steps().run(step, work),
    };
    let given: unknown;
    try {
      given = decodeForEffect(name, "input", input);
    } catch (error) {
      return this.end(["unreadable", (error as Error).message.toWellFormed()]);
    }
    try {
      report(this.id);
      const value = await code(given, context);
      if (this.#writes) {
        await this.#writes.drained();
      }
      this.end(["returned", encodeForEffect(name, "result", value)]);
    } catch (error) {
      this.end(endingFor(error));
    }
  }

  /** The host answers this with an abort, which ends whatever the effect has left running. */
  end(ending: Field[]): void {
    report(this.id, ...ending);
  }

  steps(): EffectSteps {
    this.#steps ??= new EffectSteps((...fields) => report(this.id, ...fields), this.#stop.signal);
    return this.#steps;
  }

  writes(): EffectWrites {
    this.#writes ??= new EffectWrites((...fields) => report(this.id, ...fields), this.#stop.signal);
    return this.#writes;
  }

  eventSaved(): void {
    const event = this.#unsaved.shift();
    this.#unsavedChars -= event?.chars ?? 0;
    event?.resolve();
  }

  abort(): void {
    runs.delete(this.id);
    report(this.id);
    this.#stop.abort();
    this.#unsaved.splice(0).forEach((event) => event.resolve());
  }

  #emit(json: string): Promise<void> {
    this.#stop.signal.throwIfAborted();
    const chars = json.length + EVENT_OVERHEAD_CHARS;
    if (this.#unsavedChars + chars > MOST_UNSAVED_EVENT_CHARS) {
      throw new Violation("too many of the effect's events are unsaved; await each emit");
    }
    this.#unsavedChars += chars;
    report(this.id, "emit", json);
    return new Promise((resolve) => this.#unsaved.push({ chars, resolve }));
  }
}

/** The settings are pairs of a name and a value. */
function settingIn(settings: string[], name: string, fallback: string | undefined): string {
  const index = settings.findIndex((field, at) => at % 2 === 0 && field === name);
  const value = index < 0 ? fallback : settings[index + 1];
  if (value === undefined) {
    throw new Violation(`nothing is configured under the name '${name}'`);
  }
  return value;
}

export function serveEffects(): void {
  createHook({
    before() {
      const id = present.getStore()?.id ?? announcedId;
      if (id !== announcedId) {
        report(id);
      }
    },
  }).enable();
  process.on("uncaughtException", strayError);
  process.on("unhandledRejection", strayError);
  new Socket({ fd: FROM_HOST, writable: false }).on("close", quit).on("data", (chunk: Buffer) => {
    fromHost.append(chunk);
    for (let frame = fromHost.take(); frame !== undefined; frame = fromHost.take()) {
      obey(frame);
    }
  });
}

export function printInEffect(text: string): boolean {
  const run = present.getStore();
  if (run === undefined || !runs.has(run.id)) {
    return false;
  }
  report(run.id, "print", text);
  return true;
}

function obey([order, id = "", ...fields]: string[]): void {
  if (order === "start") {
    const run = new EffectRun(id);
    runs.set(id, run);
    if (unstarted.push([run, fields]) === 1) {
      setImmediate(startNext);
    }
  } else if (order === "emitted") {
    runs.get(id)?.eventSaved();
  } else if (order === "step") {
    runs.get(id)?.steps().answered(fields[0]!, fields[1]);
  } else if (order === "written") {
    runs
      .get(id)
      ?.writes()
      .answered(fields[0] !== "");
  } else if (order === "abort") {
    runs.get(id)?.abort();
  } else {
    report(announcedId);
  }
}

/** The host's orders are read before each start, since one may have aborted the run meanwhile. */
function startNext(): void {
  const [run, fields] = unstarted.shift()!;
  if (unstarted.length > 0) {
    setImmediate(startNext);
  }
  if (runs.has(run.id)) {
    void present.run(run, () => run.start(fields));
  }
}

function strayError(error: unknown): void {
  const run = present.getStore();
  if (run && runs.has(run.id)) {
    run.end(endingFor(error));
  } else {
    console.error(`Code that belongs to no running effect threw ${traceOf(error)}`);
  }
}
