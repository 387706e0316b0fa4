const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 2_000;

/** Exponential backoff. Its jitter keeps clients that failed together from retrying in step. */
export class Backoff {
  #ceilingMs = FIRST_PAUSE_MS;

  nextPauseMs(): number {
    const pauseMs = this.#ceilingMs * (0.5 + Math.random() / 2);
    this.#ceilingMs = Math.min(this.#ceilingMs * 2, LONGEST_PAUSE_MS);
    return pauseMs;
  }
}

/** Resolves after the time has passed, or as soon as the signal is aborted. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", wake);
  });
}
