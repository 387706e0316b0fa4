import { setUpTenure } from "tenure-objects/testing";
import { expect, test } from "vitest";
import { Wallet } from "./zoo/src/index.js";

const tenure = setUpTenure({ folder: "test/zoo", config: { colour: "red" } });
const [ann, bob] = [tenure.object(Wallet, "ann"), tenure.object(Wallet, "bob")];

test("after now(), a call without a name fails its turn, whatever that catches", async () => {
  const unnamed = ann.call("tipAfterTheClock", { to: "bob" });

  await expect(unnamed).rejects.toThrow('Name it, as in independently("charge")');
  expect(await bob.call("balance")).toBe(100n);
});

test("after now(), a call with a name is applied", async () => {
  await ann.call("tipAfterTheClock", { to: "bob", name: "tip" });

  expect(await bob.call("balance")).toBe(101n);
});
