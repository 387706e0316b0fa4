const WAIT_STEP_MILLIS = 0.1;
const WAIT_STEPS = 300_000;

/** What the client's threads count together, in memory that they share. */
export class Tally {
  /** The argument is the `shared` of a new or an existing tally. */
  constructor(shared) {
    this.shared = shared;
  }

  static of(names) {
    const integers = (count) => new Int32Array(new SharedArrayBuffer(4 * count));
    return new Tally({
      sent: integers(names),
      failed: integers(names),
      highest: integers(names),
      waits: integers(WAIT_STEPS),
      turns: integers(1),
    });
  }

  /** 0, 1, 2 and so on, over all threads. */
  nextTurn() {
    return Atomics.add(this.shared.turns, 0, 1);
  }

  /** Returns the highest value that this counter has given so far. */
  send(name) {
    Atomics.add(this.shared.sent, name, 1);
    return Atomics.load(this.shared.highest, name);
  }

  fail(name) {
    Atomics.add(this.shared.failed, name, 1);
  }

  /** Throws unless the value is later than any seen before the write, and could have been reached. */
  acknowledge(name, value, highestBefore, waitMillis) {
    const { sent, highest, waits } = this.shared;
    if (!(value > highestBefore && value <= Atomics.load(sent, name))) {
      throw new Error(`wrong answer: counter ${name} gave ${value} after ${highestBefore}`);
    }
    for (let seen = highestBefore; seen < value;) {
      seen = Atomics.compareExchange(highest, name, seen, value);
    }
    Atomics.add(waits, Math.min(Math.floor(waitMillis / WAIT_STEP_MILLIS), WAIT_STEPS - 1), 1);
  }

  hasAnsweredEveryName() {
    return this.shared.highest.every((value) => value > 0);
  }

  failures() {
    return sum(this.shared.failed);
  }

  /** Returns a function that sums up the acknowledgements since this call. */
  mark() {
    const before = this.shared.waits.slice();
    return () => {
      const waits = this.shared.waits.map((count, step) => count - before[step]);
      const writes = sum(waits);
      const percentile = (share) => {
        let passed = 0;
        return waits.findIndex((count) => (passed += count) >= share * writes) * WAIT_STEP_MILLIS;
      };
      return { writes, p50Millis: percentile(0.5), p99Millis: percentile(0.99) };
    };
  }
}

/**
 * Throws if a counter gave a value twice. No value exceeds the count of writes sent, so where none
 * failed this also shows that a counter gave exactly 1, 2, ... N.
 *
 * @param valuesByThread for each thread and each name, the values that it was given
 */
export function checkDistinct(valuesByThread) {
  valuesByThread[0].forEach((_, name) => {
    const values = valuesByThread.flatMap((byName) => byName[name]);
    if (new Set(values).size !== values.length) {
      throw new Error(`wrong answer: counter ${name} gave the same value twice`);
    }
  });
}

function sum(numbers) {
  return numbers.reduce((total, each) => total + each, 0);
}
