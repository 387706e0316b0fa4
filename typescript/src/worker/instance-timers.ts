// The timers of an instance that is kept. Their callbacks stay here, and the host keeps their times
// and gives each a turn. Only while the turn that has set one awaits something does it run as a real
// timer, so that a method can still await a pause.

import { AsyncLocalStorage } from "node:async_hooks";
import * as real from "node:timers";
import * as moduleTimers from "./module-timers.js";
import { turns } from "./running.js";
import type { Turn } from "./turn.js";

/** The method for which the host asks when a timer is due. Its argument is the timer's number. */
export const TIMER = "timer()";

/** As in Node, which takes any other delay for 1. */
const LONGEST_MILLIS = 2 ** 31 - 1;

/** A turn may await a postponed timer after all, while a module's socket keeps Node's loop going. */
const LONGEST_POSTPONEMENT_MILLIS = 2000;

/** They lie above Node's own, since code may clear a timer by its number. */
let lastNumber = 2 ** 48;

const waiting = new Map<number, Timer>();

/** Follows a constructor through its promises and timers. */
const constructing = new AsyncLocalStorage<InstanceTimers>();

/** What code gets in place of Node's `Timeout` or `Immediate`. */
export class Timer {
  readonly number = ++lastNumber;
  isCleared = false;
  /** A turn that has ended has left it to the host. */
  wasLeft = false;
  realTimer: NodeJS.Timeout | undefined;
  #hasRef = true;

  constructor(
    readonly owner: InstanceTimers,
    readonly callback: () => unknown,
    readonly delayMillis: number,
    readonly repeats: boolean,
    /** The function as it was given, which `callback` calls. */
    private readonly code: unknown,
  ) {}

  /** Whether both wait equally long for the same code, as the timers of one debounce do. */
  isLike(other: Timer): boolean {
    const text = String(this.code);
    // Every promise's `resolve` has this text, so it says nothing of what follows a pause.
    const hasText = !text.endsWith("{ [native code] }");
    return hasText && this.delayMillis === other.delayMillis && text === String(other.code);
  }

  ref(): this {
    this.#hasRef = true;
    return this;
  }

  unref(): this {
    this.#hasRef = false;
    return this;
  }

  hasRef(): boolean {
    return this.#hasRef;
  }

  refresh(): this {
    if (!this.isCleared) {
      this.owner.start(this);
    }
    return this;
  }

  close(): this {
    this.isCleared = true;
    this.owner.stop(this);
    return this;
  }

  [Symbol.toPrimitive](): number {
    return this.number;
  }
}

export class InstanceTimers {
  readonly #all = new Set<Timer>();
  /** Those that have been started or stopped since the host was last told. */
  readonly #changed = new Set<Timer>();
  /** Async callbacks that are yet to end. One may span several turns. */
  readonly #unfinished = new Set<Promise<unknown>>();
  /** The running turn has run a timer, and has since neither ended a callback nor set a timer. */
  #isInCallback = false;
  #onPause: (() => void) | undefined;
  #isAwaiting = false;
  /** The turn that has constructed the instance can await these too, and may leave them if it reads. */
  readonly #ofConstructor = new Set<Timer>();
  /** These have fallen due within a reader's turn, where they could not write. */
  readonly #postponed = new Set<Timer>();
  #isInFirstTurn = true;

  /** Runs the constructor. The host hears of its timers at once, so that they are no change. */
  construct<R>(turn: Turn, code: () => R): R {
    const result = constructing.run(this, code);
    this.#tellChanges(turn);
    return result;
  }

  start(timer: Timer): void {
    waiting.set(timer.number, timer);
    this.#all.add(timer);
    this.#changed.add(timer);
    if (this.#isInFirstTurn && constructing.getStore() === this) {
      this.#ofConstructor.add(timer);
    } else {
      this.#ofConstructor.delete(timer);
    }
    if (this.#isAwaiting) {
      this.#arm(timer);
    }
    this.#pause();
  }

  stop(timer: Timer): void {
    if (this.#all.delete(timer)) {
      waiting.delete(timer.number);
      this.#changed.add(timer);
      disarm(timer);
    }
  }

  /** It may have been cleared outside its instance's turns, of which the host has not heard. */
  run(number: number): void {
    const timer = waiting.get(number);
    if (timer) {
      if (timer.repeats) {
        this.start(timer);
      } else {
        this.stop(timer);
      }
      this.#isInCallback = true;
      const result = timer.callback();
      if (result instanceof Promise) {
        // Its rejection stays unhandled, and so fails the turn in which it comes.
        const ending: Promise<unknown> = result.finally(() => {
          this.#unfinished.delete(ending);
          this.#pause();
        });
        this.#unfinished.add(ending);
      } else {
        this.#isInCallback = false;
      }
    }
  }

  /** Undefined unless this turn runs an async callback. It settles when that ends or sets a timer. */
  callbackPaused(): Promise<void> | undefined {
    return this.#isInCallback && this.#unfinished.size > 0
      ? new Promise((resolve) => (this.#onPause = resolve))
      : undefined;
  }

  #pause(): void {
    this.#isInCallback = false;
    this.#onPause?.();
    this.#onPause = undefined;
  }

  /** The running turn has returned a promise. */
  beginAwaiting(): void {
    this.#isAwaiting = true;
    for (const timer of [...this.#changed, ...this.#ofConstructor]) {
      if (this.#all.has(timer)) {
        this.#arm(timer);
      }
    }
  }

  /** Its method has returned, so each timer that is left waits for a turn of its own. */
  endAwaiting(): void {
    this.#isAwaiting = false;
    this.#postponed.clear();
    this.#changed.forEach(disarm);
    this.#ofConstructor.forEach(disarm);
  }

  #arm(timer: Timer): void {
    disarm(timer);
    this.#postponed.delete(timer);
    const run = () => this.#fallDue(timer);
    const isConstructors = this.#ofConstructor.has(timer);
    const runAsSet = isConstructors ? () => constructing.run(this, run) : run;
    timer.realTimer = real.setTimeout(runAsSet, timer.delayMillis);
  }

  /** A timer like one of an earlier turn may save a writer's edits, which a reader's turn cannot. */
  #fallDue(timer: Timer): void {
    const run = () => this.run(timer.number);
    const isLikeIt = (other: Timer) => other.wasLeft && other.isLike(timer);
    const mayPostpone = !this.#isInFirstTurn && turns.getStore()?.isReaders();
    if (mayPostpone && [...this.#all, ...this.#changed].some(isLikeIt)) {
      this.#postponed.add(timer);
      moduleTimers.setAllAside();
      timer.realTimer = real.setTimeout(run, LONGEST_POSTPONEMENT_MILLIS).unref();
    } else {
      run();
    }
  }

  /** The running turn has nothing else to wait for. Returns false if no timer was postponed. */
  resumePostponed(): boolean {
    // What it awaits was set after any timer that it has merely left behind.
    const inOrder = [...this.#postponed]
      .filter((it) => this.#all.has(it))
      .sort((one, other) => one.number - other.number);
    const timer = inOrder.find((it) => it.isLike(inOrder.at(-1)!));
    if (timer) {
      disarm(timer);
      this.#postponed.delete(timer);
      timer.realTimer = real.setTimeout(() => this.run(timer.number));
    }
    return timer !== undefined;
  }

  /** The turn is ending, and the host takes its timers over. Their delays count from now. */
  handOver(turn: Turn): void {
    this.endAwaiting();
    this.#isInCallback = false;
    this.#onPause = undefined;
    this.#tellChanges(turn);
    this.#ofConstructor.clear();
    this.#isInFirstTurn = false;
  }

  #tellChanges(turn: Turn): void {
    const changed = [...this.#changed];
    this.#changed.clear();
    for (const timer of changed) {
      if (this.#all.has(timer)) {
        timer.wasLeft = true;
        turn.tell("setTimer", timer.number, timer.delayMillis, this.#ofConstructor.has(timer));
      } else {
        turn.tell("clearTimer", timer.number);
      }
    }
  }

  /** The instance has ended. */
  dropAll(): void {
    this.#all.forEach((timer) => waiting.delete(timer.number));
  }
}

function disarm(timer: Timer): void {
  real.clearTimeout(timer.realTimer);
  timer.realTimer = undefined;
}

/** Has to precede the project's modules, which may keep these functions in variables. */
export function replaceTimerFunctions(): void {
  for (const name of ["setTimeout", "setInterval", "setImmediate"] as const) {
    replace(name, ([callback, ...rest], set) => {
      const turn = turns.getStore();
      const timers = turn?.isOpen ? turn.owner.timers : undefined;
      if (!timers || typeof callback !== "function") {
        return set();
      }
      const delayMillis = name === "setImmediate" ? 0 : delayIn(rest.shift());
      const run = (): unknown => callback.apply(timer, rest);
      const timer: Timer = new Timer(timers, run, delayMillis, name === "setInterval", callback);
      timers.start(timer);
      return timer;
    });
  }
  for (const name of ["clearTimeout", "clearInterval", "clearImmediate"] as const) {
    replace(name, ([given], clear) => {
      const isNumber = typeof given === "number" || typeof given === "string";
      const timer = isNumber ? waiting.get(Number(given)) : given;
      return timer instanceof Timer ? void timer.close() : clear();
    });
  }
}

/** A proxy keeps the function's members, such as its form for `promisify`. */
function replace(name: string, by: (args: unknown[], original: () => unknown) => unknown): void {
  const apply = (original: () => unknown, self: unknown, args: unknown[]) =>
    by(args, () => Reflect.apply(original, self, args));
  Reflect.set(globalThis, name, new Proxy(Reflect.get(globalThis, name), { apply }));
}

function delayIn(given: unknown): number {
  const millis = Number(given);
  return millis >= 1 && millis <= LONGEST_MILLIS ? Math.trunc(millis) : 1;
}
