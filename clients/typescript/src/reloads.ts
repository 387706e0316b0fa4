const MOST_OBJECTS = 1024;
const RELOAD_INTERVAL_MS = 1_000;

interface Resets {
  /** By the `onReset` that was told, the generation of the cluster that told it. */
  generations: WeakMap<object, number>;
  lastSeq: number;
  lastMs: number;
}

/**
 * Many subscribers answer a reset by closing their subscription, reading the state, and subscribing
 * afresh. Their new number is from the reset's generation, and a restored cluster has to be told
 * so, or it would ask for another reload. A subscriber is known by its `onReset`. No other may
 * claim that generation, since its number may be from the lost history.
 */
export class Reloads {
  readonly #byPath = new Map<string, Resets>();

  /** A subscription has been closed after this handler was given a reset. */
  expectSuccessor(path: string, handler: object, generation: number, lastSeq: number): void {
    const generations = this.#byPath.get(path)?.generations ?? new WeakMap<object, number>();
    generations.set(handler, generation);
    this.#byPath.delete(path);
    this.#byPath.set(path, { generations, lastSeq, lastMs: performance.now() });
    if (this.#byPath.size > MOST_OBJECTS) {
      this.#byPath.delete(this.#byPath.keys().next().value!);
    }
  }

  /** The generation of a new subscription's number, if that subscription is such a successor. */
  claim(path: string, handler: object): number | undefined {
    const generations = this.#byPath.get(path)?.generations;
    const generation = generations?.get(handler);
    generations?.delete(handler);
    return generation;
  }

  /**
   * How long a subscription waits before it connects. A program is reset each time if it comes back
   * with a number from before the reset, or of unknown generation, and it must not spin.
   */
  pauseMs(path: string, after: number, generation: number | undefined): number {
    const { lastSeq = 0, lastMs = -Infinity } = this.#byPath.get(path) ?? {};
    if (after >= lastSeq && (after === 0 || generation !== undefined)) {
      return 0;
    }
    return Math.max(0, lastMs + RELOAD_INTERVAL_MS - performance.now());
  }
}
