// A timer that a module has set, or what an ended turn has left behind, could keep Node's loop going
// for good. The running turn could then not tell that its own work is done.

import { createHook } from "node:async_hooks";

type Timeout = NodeJS.Timeout & { _destroyed?: boolean };

const FEWEST_BEFORE_PRUNING = 64;

let timers: Timeout[] = [];
let mostBeforePruning = FEWEST_BEFORE_PRUNING;
let setAside: Timeout[] | undefined;

const loading = createHook({
  init(_id, kind, _trigger, resource) {
    if (kind === "Timeout") {
      note(resource as NodeJS.Timeout);
    }
  },
});

/** Has to precede the project's modules. */
export function noteTimersOfLoading(): void {
  loading.enable();
}

/** Call this once the modules have loaded. */
export function endLoading(): void {
  loading.disable();
}

/** The timer may still be under construction. */
export function note(timer: NodeJS.Timeout): void {
  if (timers.push(timer) > mostBeforePruning) {
    timers = timers.filter((other) => !other._destroyed);
    mostBeforePruning = Math.max(FEWEST_BEFORE_PRUNING, 2 * timers.length);
  }
  if (setAside) {
    process.nextTick(() => setAside && setOneAside(timer));
  }
}

/** They go on running, but no longer keep the loop going. Nor do those that they set. */
export function setAllAside(): void {
  setAside ??= [];
  timers.forEach(setOneAside);
}

function setOneAside(timer: NodeJS.Timeout): void {
  if (timer.hasRef()) {
    setAside!.push(timer.unref());
  }
}

/** A method may await what such a timer settles. Returns whether any is still waiting. */
export function restore(): boolean {
  const waiting = setAside?.filter((timer) => !timer._destroyed) ?? [];
  waiting.forEach((timer) => timer.ref());
  setAside = undefined;
  return waiting.length > 0;
}
