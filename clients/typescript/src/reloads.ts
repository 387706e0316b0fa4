const MOST_OBJECTS = 1024;

/** A subscriber that reloads does so at once. */
const MOST_RELOAD_MS = 30_000;

/** A reset that a subscription was given, and the generation of the cluster that gave it. */
export interface Reset {
  /** The `onReset` that was told. */
  handler: unknown;
  seq: number;
  generation: number;
  atMs: number;
}

/**
 * Many subscribers answer a reset by closing their subscription, reading the state, and subscribing
 * afresh. Their new number is from the reset's generation, and a cluster that was lately restored
 * has to be told so, or it would ask for another reload. No other subscription may claim that
 * generation, since its number may be from the lost history.
 */
export class Reloads {
  readonly #resets = new Map<string, Reset>();

  /** A subscription that had this reset has been closed. */
  expectSuccessor(path: string, reset: Reset): void {
    this.#resets.delete(path);
    this.#resets.set(path, reset);
    if (this.#resets.size > MOST_OBJECTS) {
      this.#resets.delete(this.#resets.keys().next().value!);
    }
  }

  /**
   * The generation of a new subscription's number, if that subscription is such a successor. The
   * handler that was told to reload may go back to any number, such as a snapshot's.
   */
  claim(path: string, handler: unknown, after: number): number | undefined {
    const reset = this.#resets.get(path);
    if (
      !reset ||
      (after < reset.seq && handler !== reset.handler) ||
      performance.now() - reset.atMs > MOST_RELOAD_MS
    ) {
      return undefined;
    }
    this.#resets.delete(path);
    return reset.generation;
  }
}
