import { expect, test } from "vitest";
import { setUpTenure } from "tenure-objects/testing";
import type {
  ChainedGame,
  Engine,
  Game,
  Hasher,
  Neighbour,
  Packer,
  SavingGame,
} from "./ticking/src/index.js";

const tenure = setUpTenure({ folder: "test/ticking" });

test("a module has an interval, and a turn still lasts until its work is done", async () => {
  const hasher = tenure.object<Hasher>("hasher", "x");

  for (const halves of [2, 4, 6]) {
    await hasher.call("leaveAHash");

    expect(await hasher.call("halvesAfterATick")).toBe(halves);
  }
});

test.each(["compileInATimer", "hashInATimerBesideALoop"] as const)(
  "%s: the timer's turn is saved whole",
  async (method) => {
    const hasher = tenure.object<Hasher>("hasher", method);

    for (const halves of [2, 4, 6]) {
      await hasher.call(method);
      await tenure.advance(1000);

      expect(await hasher.call("halvesAfterATick")).toBe(halves);
    }
  },
);

test("a timer's turn awaits a lock of an earlier one, and goes on when that is free", async () => {
  const hasher = tenure.object<Hasher>("hasher", "x");
  await hasher.call("hashAndTakeALockInATimer");
  await hasher.call("hashAndTakeALockInATimer");

  await tenure.advance(1000);

  expect(await hasher.call("halvesAfterATick")).toBe(2);
});

test.each(["gzip", "wasm"] as const)("a turn lasts until its %s is done", async (work) => {
  const packer = tenure.object<Packer>("packer", work);
  await packer.call("open");

  await packer.call("leave", { work });

  expect(await packer.call("halves")).toBe(2);
});

test.each([
  { writes: true, calls: 1 },
  { writes: false, calls: 2 },
])("no later turn saves the work of a refused one (%o)", async ({ writes, calls }) => {
  const packer = tenure.object<Packer>("packer", "x");
  await packer.call("halvesAndCalls");

  await expect(packer.call("hashBesideARefusal", { writes })).rejects.toThrow("no");

  expect(await packer.call("halvesAndCalls")).toEqual([0, calls]);
});

test("a constructor's interval does not fail the read within which it ticks", async () => {
  expect(await tenure.object<Game>("game", "x").call("awaitTicks")).toBe(true);
});

test("a timer that a constructor sets later does not fail a read, but the read's own does", async () => {
  expect(await tenure.object<Engine>("engine", "x").call("score")).toBe(0);
  await expect(tenure.object<Engine>("engine", "y").call("tickInARead")).rejects.toThrow(
    "may not leave a timer",
  );
});

test("a constructor's chain of timers does not fail a read", async () => {
  expect(await tenure.object<ChainedGame>("chained-game", "x").call("pause")).toBe(true);
});

test.fails("a constructor's timer that writes does not fail a read_expectedToFail", async () => {
  expect(await tenure.object<SavingGame>("saving-game", "x").call("pause")).toBe(true);
});

test("a timer that a module sets during a turn does not fail it", async () => {
  await expect(tenure.object<Neighbour>("neighbour", "x").call("startLogging")).resolves.toBe(
    "done",
  );
});

test("a timer that one object has left does not fail another's turn", async () => {
  await tenure.runsPerTurn(1);
  await tenure.object<Neighbour>("neighbour", "x").call("leaveABranch");

  await expect(tenure.object<Neighbour>("neighbour", "y").call("letItGoOn")).resolves.toBe("done");
});
