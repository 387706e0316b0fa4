// An interval that a module has set as it loaded would keep Node's loop going for good. A turn could
// then not tell that its own work is done.

const intervals: NodeJS.Timeout[] = [];
let isLoading = true;
let setAside: NodeJS.Timeout[] = [];

/** Has to precede the project's modules. */
export function noteModuleIntervals(): void {
  globalThis.setInterval = new Proxy(setInterval, {
    apply(set, self, args) {
      const interval = Reflect.apply(set, self, args) as NodeJS.Timeout;
      if (isLoading) {
        intervals.push(interval);
      }
      return interval;
    },
  });
}

/** Call this once the modules have loaded. */
export function stopNotingIntervals(): void {
  isLoading = false;
}

/** They go on ticking, but no longer keep the loop going. */
export function setModuleIntervalsAside(): void {
  setAside = intervals.filter((interval) => interval.hasRef());
  setAside.forEach((interval) => interval.unref());
}

/** A method may await what such an interval settles. */
export function restoreModuleIntervals(): void {
  if (setAside.length > 0) {
    setAside.splice(0).forEach((interval) => interval.ref());
  }
}
