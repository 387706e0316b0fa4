// A turn's timers and sockets would otherwise run their code in the middle of another object's turn.
// They could not write there, but could take that turn's time and memory. So a turn that leaves a
// timer fails, and its process is replaced.
//
// Timers that are marked by `unref` stay, since packages keep their caches right with them. Nor can
// promises or work in Node's thread pool be cancelled. The guard watches the code that follows them.

import { setImmediate } from "node:timers";
import { createHook } from "node:async_hooks";
import { setInLeftover } from "./guard.js";
import * as moduleTimers from "./module-timers.js";
import { turns } from "./running.js";
import { isUnreportedWorkUnderWay } from "./unreported-work.js";

const TIMERS = ["Timeout", "Immediate"];

interface TimeoutFields {
  _destroyed?: boolean;
  _idleTimeout: number;
}

let isWatching = false;
let timeouts: NodeJS.Timeout[] = [];
let ofEndedTurns: (NodeJS.Timeout & Partial<TimeoutFields>)[] = [];
const immediates: NodeJS.Immediate[] = [];
let hasOpenedOthers = false;
let usualResources = 0;
let hasKeptTimer = false;
let hasCancelledTimer = false;
let isAwaitingTheLoop = false;

/**
 * An endless chain of short callbacks holds up a turn just as one long callback does. So the time
 * counts as a leftover's until other code runs, or Node's event loop has come round.
 */
function noteCallback(): void {
  const isLeftover = turns.getStore()?.isOver ?? false;
  setInLeftover(isLeftover);
  if (isLeftover && !isAwaitingTheLoop) {
    const wasWatching = isWatching;
    isWatching = false;
    isAwaitingTheLoop = true;
    setImmediate(() => {
      isAwaitingTheLoop = false;
      setInLeftover(false);
    });
    isWatching = wasWatching;
  }
}

function countResources(): number {
  return process.getActiveResourcesInfo().filter((kind) => !TIMERS.includes(kind)).length;
}

/** Call this once the modules have loaded. What they have opened may stay. */
export function trackLeftovers(): void {
  usualResources = countResources();
  createHook({
    before: noteCallback,
    init(_id, kind, _trigger, resource) {
      if (kind === "Timeout") {
        noteTimeout(resource as NodeJS.Timeout);
      } else if (!isWatching || kind === "PROMISE" || kind === "TickObject") {
        return;
      } else if (kind === "Immediate") {
        if (turns.getStore()?.isOver === false) {
          immediates.push(resource as NodeJS.Immediate);
        }
      } else if (kind !== "Microtask") {
        hasOpenedOthers = true;
      }
    },
  }).enable();
}

/** A timer belongs to the code that has set it, whichever turn is running then. */
function noteTimeout(timeout: NodeJS.Timeout): void {
  const turn = turns.getStore();
  if (!turn || turn.isOver) {
    hasKeptTimer = true;
    moduleTimers.note(timeout);
    if (turn) {
      ofEndedTurns.push(timeout);
    }
  } else if (isWatching) {
    timeouts.push(timeout);
  }
}

/** What the running turn's code starts while this is true must end with that turn. */
export function watchForLeftovers(watches: boolean): void {
  isWatching = watches;
}

/** Makes the turn's timers due. Node has no public way to change a timer's delay. */
export function hastenTimers(): void {
  for (const timeout of timeouts as (NodeJS.Timeout & TimeoutFields)[]) {
    if (timeout.hasRef() && timeout._destroyed === false && timeout._idleTimeout > 1) {
      timeout._idleTimeout = 1;
      timeout.refresh();
    }
  }
}

/**
 * Cancels the turn's timeouts as soon as the promises that are due have run, since those may clear
 * them. If this waited for the turn's end, a short one would fail its turn only now and then.
 */
export function cancelTimeoutsSoon(): void {
  if (timeouts.length > 0) {
    queueMicrotask(() => process.nextTick(cancel, []));
  }
}

/** Cancels all the turn's timers, and says whether any has been cancelled while it was waiting. */
export function cancelTimers(): boolean {
  if (timeouts.length + immediates.length > 0) {
    cancel(immediates.splice(0));
  }
  const hasCancelled = hasCancelledTimer;
  hasCancelledTimer = false;
  return hasCancelled;
}

function cancel(unwanted: NodeJS.Immediate[]): void {
  const before = process.getActiveResourcesInfo().length;
  for (const timeout of timeouts) {
    if (timeout.hasRef()) {
      clearTimeout(timeout);
    } else {
      hasKeptTimer = true;
    }
  }
  unwanted.forEach((immediate) => clearImmediate(immediate));
  timeouts = [];
  hasCancelledTimer ||= process.getActiveResourcesInfo().length < before;
}

/** Whether any turn of this process has left a timer that was not cancelled. */
export function hasEverKeptTimer(): boolean {
  return hasKeptTimer;
}

/** Whether the turn has started work beside its promises and timers, as in Node's thread pool. */
export function hasStartedOtherWork(): boolean {
  return hasOpenedOthers || isUnreportedWorkUnderWay();
}

/** Whether nothing but such work keeps Node's event loop going. */
export function isLoopOtherwiseIdle(): boolean {
  const lasting = process.getActiveResourcesInfo().filter((kind) => !/Req|Immediate/.test(kind));
  return lasting.length === 0;
}

/** Whether any turn has left something open that only the end of the process would close. */
export function hasLeftSomethingOpen(): boolean {
  const hasLeft =
    (hasOpenedOthers && countResources() > usualResources) ||
    ofEndedTurns.some((timeout) => timeout.hasRef() && !timeout._destroyed);
  hasOpenedOthers = false;
  ofEndedTurns = [];
  return hasLeft;
}
