import { expect, test } from "vitest";
import { setUpTenure } from "tenure-objects/testing";
import type { Hasher } from "./ticking/src/index.js";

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
