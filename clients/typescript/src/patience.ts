const LEAST_TICKS = 2;

/** By default over six minutes, in which the largest event gets through 50 kbit/s. */
const MOST_TICKS = 128;

/**
 * For how many heartbeats a subscription's socket may be silent. A WebSocket shows only whole
 * frames, so a large event on a slow link looks just like a frozen edge. The next socket would be
 * sent the same event, and is therefore given twice as long.
 */
export class Patience {
  #ticks = LEAST_TICKS;

  /** A socket's first frame is small, so there is no reason to wait longer for that. */
  silentTicks(hasHeard: boolean): number {
    return hasHeard ? this.#ticks : LEAST_TICKS;
  }

  ranOut(): void {
    this.#ticks = Math.min(2 * this.#ticks, MOST_TICKS);
  }

  /** A pong has come, so whatever was on its way before it has arrived. */
  caughtUp(): void {
    this.#ticks = LEAST_TICKS;
  }
}
