import { setUpTenure } from "tenure-objects/testing";
import { expect, test } from "vitest";
import { Till } from "./zoo/src/index.js";

const tenure = setUpTenure({ folder: "test/zoo" });
const till = tenure.object(Till, "one");

test.for(["value", "key", "event", "message", "getter", "sql"] as const)(
  "a refused %s fails the turn that catches it",
  async (mistake) => {
    await expect(till.call("addAndCatch", { mistake })).rejects.toThrow("till.addAndCatch");

    expect(await till.call("total")).toBe(0);
  },
);

test("a throw in a microtask fails its turn", async () => {
  await expect(till.call("addAndThrowInMicrotask")).rejects.toThrow("RangeError");

  expect(await till.call("total")).toBe(0);
});

test.for(["one", "other"])(
  "a leftover's refused write is never read, if it comes in a turn of %s",
  async (name) => {
    await tenure.runsPerTurn(1);
    await till.call("addTooLate");
    await Promise.allSettled([tenure.object(Till, name).call("wakeLeftoverAndSave")]);

    expect(await till.call("total")).toBe(0);
  },
);

test("bytes reach another object and come back as bytes, or are refused", async () => {
  expect.soft(await till.call("passBytes", { hidesSome: false })).toBe(true);
  await expect(till.call("passBytes", { hidesSome: true })).rejects.toThrow("as a string");
});

test("a loop that retries a sound call gets its result", async () => {
  expect(await till.call("insist")).toBe(0);
});

test.for(["timer", "blocking", "clock"] as const)(
  "a sound call does not wait for the %s pause before its retry",
  async (pause) => {
    expect(await till.call("backOff", { pause })).toBe(0);
  },
);

test("a file that the bundle lacks fails each turn that needs it, unless Node lacks it too", async () => {
  expect(await till.call("greet", { language: "fr" })).toBe("hello");

  for (let i = 0; i < 4; i++) {
    await expect(till.call("greet", { language: "de" })).rejects.toThrow("greetings/de.json");
  }
});
