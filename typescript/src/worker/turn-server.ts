// Runs the host's turns, one at a time. Between two turns the process blocks on its pipe, so no code
// runs then.

import { clearInterval, setImmediate, setInterval } from "node:timers";
import { Rejected, Violation } from "../errors.js";
import { toSentOrBytes } from "../values/encode.js";
import { requireKnownHooks } from "./agreement.js";
import { argumentsOf } from "./arguments.js";
import { runBatch } from "./batch.js";
import { endingFor, traceOf } from "./failures.js";
import { FieldSnapshot } from "./field-snapshot.js";
import { type Field, fromHost, quit, toHost } from "./frames.js";
import { isBloated, setInLeftover, setKeptMemoryAside } from "./guard.js";
import { InstanceTimers } from "./instance-timers.js";
import { dropLastingInstances, type Kept, KeptInstances, lastingInstances } from "./instances.js";
import * as leftovers from "./leftovers.js";
import * as moduleTimers from "./module-timers.js";
import { argumentsFor, carryOut, isPromise, methodIn } from "./orders.js";
import { noteLoweredFields } from "./private-fields.js";
import { types } from "./registry.js";
import { turns } from "./running.js";
import { MOST_MILLIS_AFTER_FAILURE, type Owner, Turn } from "./turn.js";
import { fieldsOfResponse } from "./web.js";

interface Run {
  readonly turn: Turn;
  readonly type: string;
  readonly method: string;
  /** That of its instance. */
  readonly number: string;
  readonly hasKeptInstance: boolean;
  result: Field[];
  /** Its instance was spoiled while it ran, so it counts for nothing and may be repeated. */
  isDisturbed?: boolean;
  /** Its method has returned, and it lasts until the work that its code has started is done. */
  hasReturned?: boolean;
  /** It fails the turn once that work is done. */
  rejection?: Rejected;
  fieldsBefore?: FieldSnapshot;
  hurrying?: NodeJS.Timeout;
}

const instances = new KeptInstances();
let running: Run | undefined;

export function serveTurns(): void {
  moduleTimers.endLoading();
  leftovers.trackLeftovers();
  skipWaitsOfFailedRuns();
  process.on("uncaughtException", strayError);
  process.on("unhandledRejection", strayError);
  process.on("beforeExit", endStuckTurn);
  setImmediate(startNext);
}

function endStuckTurn(): void {
  if (running!.hasReturned) {
    close(running!);
  } else if (
    !turns.run(running!.turn, () => running!.turn.owner.timers?.resumePostponed()) &&
    !moduleTimers.restore()
  ) {
    fail(running!, new Violation("the method awaits something that can never happen"));
  }
}

/** A turn may run more than once, and before earlier turns are saved. */
export function forbidFetch(): void {
  globalThis.fetch = () => Promise.reject(new Violation("only an effect may use fetch"));
}

export function printInTurn(text: string): boolean {
  const turn = turns.getStore();
  if (!turn?.isOpen || turn.isTorn) {
    return false;
  }
  turn.print(text);
  return true;
}

function startNext(): void {
  setInLeftover(false);
  let request = fromHost.receive();
  while (request[0] !== "turn" && request[0] !== "batch") {
    if (request[0] === "check" || request[0] === "checkStored") {
      toHost.add(request[0] === "check" ? check(request) : checkStored(request));
      toHost.send();
    } else if (request[0] === "drop") {
      dropLastingInstances(request.slice(1));
    }
    request = fromHost.receive();
  }
  if (leftovers.hasEverKeptTimer()) {
    // The timers that fell due while the process was blocked run first.
    setImmediate(serve, request);
  } else {
    serve(request);
  }
}

function serve(request: string[]): void {
  setInLeftover(false);
  if (request[0] === "turn") {
    start(request);
  } else {
    runBatch(request, startNext);
  }
}

function check([, type, method, reading, json]: string[]): Field[] {
  try {
    argumentsOf(types.method(type!, method!)!.arguments, reading!, json!);
    return ["fits"];
  } catch (error) {
    return endingFor(error);
  }
}

/** Whether the code could read some values. Each comes as its field, a fingerprint and its text. */
function checkStored([, type, ...values]: string[]): Field[] {
  try {
    const { fields } = types.named(type!)!;
    for (let at = 0; at < values.length; at += 3) {
      fields.requireReadable(values[at]!, Number(values[at + 1]), values[at + 2]!);
    }
    return ["fits"];
  } catch (error) {
    return endingFor(error);
  }
}

function start(request: string[]): void {
  const [, type = "", order = "", reading = "", json = "", name = "", number = ""] = request;
  const method = methodIn(order);
  const lasts = types.named(type)!.description.keepsInstance !== undefined;
  const kept = lasts ? lastingInstances.get(number) : instances.find(type, name, number);
  const owner: Owner =
    kept?.owner ?? (lasts ? { type, name, timers: new InstanceTimers() } : { type, name });
  const turn = new Turn(owner, request.slice(8), () => cutOff(run));
  const run: Run = {
    turn,
    type,
    method,
    number,
    hasKeptInstance: kept !== undefined,
    result: ["null"],
  };
  running = run;
  turn.onFailure = () => hurry(run);
  leftovers.watchForLeftovers(true);
  if (owner.isSpoiled) {
    close(run);
    return;
  } else if (lasts) {
    setKeptMemoryAside();
    owner.runningTurn = turn;
  }
  turns.run(turn, () => {
    try {
      const args = argumentsFor(type, method, reading, json);
      const { instance } = kept ?? construct(run);
      if (turn.watchesFields()) {
        turn.beforeMethod = () => (run.fieldsBefore = new FieldSnapshot(instance, owner));
      }
      const result = carryOut(order, turn, instance, args);
      if (isPromise(result)) {
        owner.timers?.beginAwaiting();
      }
      return method === "onRequest" ? respond(run, result) : settle(run, result);
    } catch (error) {
      fail(run, error);
    }
  });
}

function construct({ turn, type, number }: Run): Kept {
  const { objectClass, description } = types.named(type)!;
  const [instance, hasUsedHost] = description.keepsInstance
    ? turn.owner.timers!.construct(turn, () => noteLoweredFields(() => turn.construct(objectClass)))
    : turn.construct(objectClass);
  requireKnownHooks(instance, description);
  const kept = { instance: instance as Kept["instance"], owner: turn.owner, number };
  if (description.keepsInstance) {
    lastingInstances.set(number, kept);
  } else if (description.hasPlainFields || hasUsedHost) {
    instances.keep(type, kept);
  }
  return kept;
}

function settle(run: Run, result: unknown): void {
  if (isPromise(result)) {
    Promise.resolve(result)
      .then((value) => settle(run, value))
      .catch((error: unknown) => fail(run, error));
    return;
  }
  if (types.method(run.type, run.method)) {
    run.result = [toSentOrBytes(result ?? null, "the result")];
  }
  succeed(run);
}

/** A kept instance's library may go on in promises that nobody awaits, so those are its turn's. */
function succeed(run: Run): void {
  if (run.turn.isOpen && run.turn.owner.timers) {
    leftovers.watchForLeftovers(false);
    setImmediate(closeOnceIdle, run);
    leftovers.watchForLeftovers(true);
  } else {
    close(run);
  }
}

/**
 * Work such as `crypto.subtle` belongs to the turn that has started it, or half of that turn would be
 * saved. Once all of it is done, Node's loop is empty, unless a module keeps that going.
 */
function closeOnceIdle(run: Run): void {
  const timers = run.turn.owner.timers!;
  if (!run.turn.isOpen) {
    return;
  }
  timers.endAwaiting();
  if (!leftovers.hasStartedOtherWork()) {
    close(run);
    return;
  }
  moduleTimers.setAllAside();
  run.hasReturned = leftovers.isLoopOtherwiseIdle();
  if (!run.hasReturned) {
    const pause = timers.callbackPaused();
    if (pause) {
      void pause.then(() => succeed(run));
    } else {
      close(run);
    }
  }
}

function respond(run: Run, response: unknown): void {
  Promise.resolve(response)
    .then(fieldsOfResponse)
    .then((fields) => {
      run.result = fields;
      succeed(run);
    })
    .catch((error: unknown) => fail(run, error));
}

/** A kept instance may outlive a rejection, and the turn's other work would then go on in the next. */
function fail(run: Run, error: unknown): void {
  const { turn } = run;
  if (error instanceof Rejected && turn.owner.timers && turn.isOpen && !turn.failure) {
    run.rejection ??= error;
    succeed(run);
  } else {
    turn.fail(error);
    close(run);
  }
}

/**
 * A run that has failed counts for nothing, so the pauses between its retries are skipped. It is not
 * just abandoned, since it may hold a module's lock. If it still goes on, its process ends.
 */
function hurry(run: Run): void {
  if (run.turn.isOpen && !run.hurrying) {
    const endMillis = performance.now() + MOST_MILLIS_AFTER_FAILURE;
    const step = () => (performance.now() > endMillis ? cutOff(run) : leftovers.hastenTimers());
    leftovers.watchForLeftovers(false);
    run.hurrying = setInterval(step, 1);
    leftovers.watchForLeftovers(true);
  }
}

/** The same for a method that is not async, which can pause only in this way. */
function skipWaitsOfFailedRuns(): void {
  Atomics.wait = new Proxy(Atomics.wait, {
    apply: (wait, self, args): unknown =>
      turns.getStore()?.failure ? "timed-out" : Reflect.apply(wait, self, args),
  });
}

/** The host hears of the end only after the promises that are due, so their time is the turn's. */
function close(run: Run): void {
  if (run.turn.isOpen) {
    if (run.rejection) {
      run.turn.fail(run.rejection);
    }
    reportOnInstance(run);
    run.turn.isOpen = false;
    moduleTimers.restore();
    clearInterval(run.hurrying);
    run.isDisturbed = run.hasKeptInstance && run.turn.owner.isSpoiled === true;
    leftovers.cancelTimeoutsSoon();
    leftovers.watchForLeftovers(false);
    setImmediate(finish, run);
    leftovers.watchForLeftovers(true);
  }
}

function reportOnInstance({ turn, fieldsBefore }: Run): void {
  try {
    turn.owner.timers?.handOver(turn);
    if (!turn.failure && fieldsBefore?.provesUnchanged()) {
      turn.tell("sameFields");
    }
  } catch (error) {
    turn.fail(error);
  }
}

function finish(run: Run): void {
  const { turn, type } = run;
  leftovers.watchForLeftovers(false);
  const hasLeftTimer = leftovers.cancelTimers();
  if (hasLeftTimer) {
    turn.fail(
      new Violation(
        `${type}.${run.method} has left a timer running, and a timer cannot outlast its turn. Await it, clear it, set an alarm, or mark the class with @keepsInstance(). If a package has started it, close that package's cache or pool within the turn, or use it in an effect`,
      ),
    );
  }
  if (turn.failure) {
    instances.drop(type, turn.owner.name);
  }
  if (turn.owner.timers) {
    turn.owner.runningTurn = undefined;
    if (!lastingInstances.has(run.number)) {
      turn.owner.timers.dropAll();
    }
  }
  // A module may hold a cache, a lock or a queue that only the timer would have released.
  reportEnd(run, hasLeftTimer || leftovers.hasLeftSomethingOpen() || turn.isTorn || isBloated());
  turn.isOver = true;
  // The run stays on the stack while the process waits, and its instance may end meanwhile.
  turn.beforeMethod = undefined;
  delete run.fieldsBefore;
  startNext();
}

function cutOff(run: Run): never {
  reportEnd(run, /* isSpent= */ true);
  quit();
}

function reportEnd(run: Run, isSpent: boolean): void {
  toHost.add(["end", isSpent, ...endingOf(run)]);
  toHost.send();
}

function endingOf({ turn, result, isDisturbed }: Run): Field[] {
  if (isDisturbed) {
    const why = "code that an earlier turn left behind used the object; is an await missing?";
    return ["disturbed", why, why, -1];
  }
  return turn.failure ? endingFor(turn.failure.error, turn.hostErrors) : ["returned", ...result];
}

/** An error that nothing has caught fails its own turn, and no other. */
function strayError(error: unknown): void {
  const turn = turns.getStore();
  if (running && turn === running.turn) {
    fail(running, error);
  } else if (turn?.isInBatch) {
    turn.fail(error);
  } else {
    console.error(`Code that belongs to no running turn threw ${traceOf(error)}`);
  }
}
