import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { InstanceTimers, Timer } from "../dist/worker/instance-timers.js";
import * as moduleTimers from "../dist/worker/module-timers.js";
import { turns } from "../dist/worker/running.js";
import type { Turn } from "../dist/worker/turn.js";

/** An instance whose timer a writer's turn has left, and a turn in which it is set again. */
function debouncing(isReaders: boolean) {
  const timers = new InstanceTimers();
  const [ran, told]: [string[], unknown[]] = [[], []];
  const tell = (...words: unknown[]) => void told.push(words.slice(0, 2));
  const turn = { owner: {}, isReaders: () => isReaders, tell } as unknown as Turn;
  function set(code: string) {
    const timer = new Timer(timers, () => ran.push(code), 1, false, code);
    timers.start(timer);
    return timer;
  }
  const left = set("save");
  timers.handOver(turn);
  async function awaitAfter(work: () => void) {
    turns.run(turn, () => {
      work();
      timers.beginAwaiting();
    });
    // Node runs timers in the order in which they fall due.
    await sleep(20);
  }
  return { timers, turn, ran, told, set, left, awaitAfter };
}

test.each(["refreshes", "replaces", "doubles"])(
  "a reader's message %s a writer's timer and awaits, and the timer gets a turn of its own",
  async (way) => {
    const { timers, turn, ran, told, set, left, awaitAfter } = debouncing(true);
    let saving = left;

    await awaitAfter(() => {
      saving = way === "refreshes" ? left.refresh() : set("save");
      if (way === "replaces") {
        left.close();
      }
      set("pause");
    });
    told.length = 0;
    timers.handOver(turn);

    expect(ran).toEqual(["pause"]);
    expect(told).toContainEqual(["setTimer", saving.number]);
  },
);

test("a reader's message has nothing else to wait for, and the timer runs after all", async () => {
  const { timers, ran, set, awaitAfter } = debouncing(true);
  await awaitAfter(() => set("save"));

  expect(timers.resumePostponed()).toBe(true);
  await sleep(20);

  expect(ran).toEqual(["save"]);
  expect(timers.resumePostponed()).toBe(false);
});

test("a reader's equal timers are postponed, and still run in their order", async () => {
  const { timers, awaitAfter } = debouncing(true);
  const order: number[] = [];
  await awaitAfter(() => {
    for (const n of [1, 2, 3]) {
      timers.start(new Timer(timers, () => order.push(n), 1, false, "save"));
    }
  });

  while (timers.resumePostponed()) {
    await sleep(20);
  }

  expect(order).toEqual([1, 2, 3]);
});

test("a reader's pause is as long as one that was left, and is not postponed", async () => {
  const { timers, turn, ran, set, awaitAfter } = debouncing(true);
  const resolve = "function () { [native code] }";
  set(resolve);
  timers.handOver(turn);

  await awaitAfter(() => set(resolve));

  expect(ran).toEqual([resolve]);
});

test("a timer is postponed, and no module's timer hides that the turn waits for it", async () => {
  const { set, awaitAfter } = debouncing(true);
  const modules = setTimeout(() => {}, 60_000);
  moduleTimers.restore();
  moduleTimers.note(modules);

  await awaitAfter(() => set("save"));

  expect(modules.hasRef()).toBe(false);
  expect(moduleTimers.restore()).toBe(true);
  expect(modules.hasRef()).toBe(true);
  clearTimeout(modules);
});

test("a writer's message awaits, and its timer runs meanwhile", async () => {
  const { ran, set, awaitAfter } = debouncing(false);

  await awaitAfter(() => set("save"));

  expect(ran).toEqual(["save"]);
});

test.fails(
  "a reader's message sets a timer unlike the writer's, and it gets a turn_expectedToFail",
  async () => {
    const { ran, set, left, awaitAfter } = debouncing(true);

    await awaitAfter(() => {
      left.close();
      set("save in other words");
    });

    expect(ran).toEqual([]);
  },
);
