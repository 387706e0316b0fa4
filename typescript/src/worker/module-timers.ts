// A timer that a module has set, or what an ended turn has left behind, could keep Node's loop going
// for good. The running turn could then not tell that its own work is done.

const FEWEST_BEFORE_PRUNING = 64;

let timers: (NodeJS.Timeout & { _destroyed?: boolean })[] = [];
let mostBeforePruning = FEWEST_BEFORE_PRUNING;
let isLoading = true;
let setAside: NodeJS.Timeout[] | undefined;

/** Has to precede the project's modules. */
export function noteTimersOfLoading(): void {
  for (const name of ["setTimeout", "setInterval"] as const) {
    const apply = (set: () => NodeJS.Timeout, self: unknown, args: unknown[]) => {
      const timer = Reflect.apply(set, self, args) as NodeJS.Timeout;
      if (isLoading) {
        note(timer);
      }
      return timer;
    };
    Reflect.set(globalThis, name, new Proxy(globalThis[name] as () => NodeJS.Timeout, { apply }));
  }
}

/** Call this once the modules have loaded. */
export function endLoading(): void {
  isLoading = false;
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

/** A method may await what such a timer settles. */
export function restore(): void {
  setAside?.forEach((timer) => timer.ref());
  setAside = undefined;
}
