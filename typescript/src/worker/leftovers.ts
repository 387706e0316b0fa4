// A turn's timers and sockets would otherwise run their code in the middle of another object's turn.
// They could not write there, but could take that turn's time and memory.

import { createHook } from "node:async_hooks";

const TIMERS = ["Timeout", "Immediate"];

let isWatching = false;
let timeouts: NodeJS.Timeout[] = [];
let immediates: NodeJS.Immediate[] = [];
let hasOpenedOthers = false;
let usualResources = 0;

function countResources(): number {
  return process.getActiveResourcesInfo().filter((kind) => !TIMERS.includes(kind)).length;
}

/** Call this once the modules have loaded. What they have opened may stay. */
export function trackLeftovers(): void {
  usualResources = countResources();
  createHook({
    init(_id, kind, _trigger, resource) {
      if (!isWatching || kind === "PROMISE" || kind === "TickObject" || kind === "Microtask") {
        return;
      } else if (kind === "Timeout") {
        timeouts.push(resource as NodeJS.Timeout);
      } else if (kind === "Immediate") {
        immediates.push(resource as NodeJS.Immediate);
      } else {
        hasOpenedOthers = true;
      }
    },
  }).enable();
}

/** Whatever is started while this is true belongs to the running turn. */
export function watchForLeftovers(watches: boolean): void {
  isWatching = watches;
}

/** Cancels the turn's timers, and says whether any was still waiting. */
export function cancelTimers(): boolean {
  if (timeouts.length + immediates.length === 0) {
    return false;
  }
  const before = process.getActiveResourcesInfo().length;
  timeouts.forEach((timeout) => clearTimeout(timeout));
  immediates.forEach((immediate) => clearImmediate(immediate));
  timeouts = [];
  immediates = [];
  return process.getActiveResourcesInfo().length < before;
}

/** Whether the turn has left something open that only the end of the process would close. */
export function hasLeftSomethingOpen(): boolean {
  const hasLeft = hasOpenedOthers && countResources() > usualResources;
  hasOpenedOthers = false;
  return hasLeft;
}
