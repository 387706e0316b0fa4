import { expect, test } from "vitest";
import { setUpTenure } from "tenure-objects/testing";
import { Batcher, type Change, type Ending, Tally, Teller } from "./rooms/src/index.js";

const tenure = setUpTenure({ folder: "test/rooms" });

const CHANGES: Change[] = ["nothing", "derivedCount", "field", "timer", "write"];
const ENDINGS: Ending[] = ["success", "success", "rejection", "failure"];

test.each([1, 2, 3, 4, 5, 6])(
  "an instance holds what was saved, and ends only if it must (seed %i)",
  async (seed) => {
    const pick = <T>(from: T[]) => from[(seed = (seed * 48_271) % 2_147_483_647) % from.length]!;
    const [tally, teller] = [tenure.object(Tally, "x"), tenure.object(Teller, "x")];
    const model = { runs: 0, field: 0, written: 0, fired: 0 };
    let timers = 0;
    const steps: string[] = [];
    await tally.call("open");

    for (let step = 0; step < 40; step++) {
      const [change, ending, isCalled] = [pick(CHANGES), pick(ENDINGS), pick([false, false, true])];
      steps.push(`${change} ${ending} ${isCalled}`);
      const call = isCalled
        ? teller.call("tell", { change, rollsBack: ending !== "success" })
        : tally.call("act", { change, ending });
      await (ending === "success" ? call : expect(call).rejects.toThrow());

      const isVisible = change === "timer" || change === "write";
      if (ending === "failure" || (ending === "rejection" && (isVisible || isCalled))) {
        model.runs = model.field = timers = 0;
      } else {
        model.runs++;
        model.field += Number(isVisible || change === "field");
        model.written += Number(change === "write");
        timers += Number(change === "timer");
      }
      if (step % 5 === 4) {
        await tenure.advance(100);
        model.fired += timers;
        timers = 0;
      }
      expect(await tally.call("seen"), steps.join(", ")).toEqual(model);
    }
  },
  30_000,
);

test.for([false, true])(
  "a timer's callback awaits a hash, and is saved whole (%s)",
  async (sleeps) => {
    const batcher = tenure.object(Batcher, "x");
    await batcher.call("hashLater", { sleeps });

    await tenure.advance(20);

    expect(await batcher.call("ticks")).toBe(2);
  },
);

test("a method that hashes and leaves a timer does not wait for a timer's loop", async () => {
  const batcher = tenure.object(Batcher, "x");
  await batcher.call("tickInALoop");
  await tenure.advance(20);

  expect(await batcher.call("hashAndLeaveATimer")).toBe(32);

  expect(await batcher.call("ticks")).toBe(0);
  await tenure.advance(1000);
  expect(await batcher.call("ticks")).toBe(11);
});

test("a method sets a timer and does not await its hash, and is saved whole", async () => {
  const batcher = tenure.object(Batcher, "x");

  await batcher.call("setATimerAndLeaveAHash");

  expect(await batcher.call("ticks")).toBe(2);
});
