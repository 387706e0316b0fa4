import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { setUpTenure } from "tenure-objects/testing";
import { expect, onTestFinished, test } from "vitest";
import { Agent } from "./zoo/src/index.js";

const tenure = setUpTenure({ folder: "test/zoo", config: { colour: "red" } });
const agent = tenure.object(Agent, "one");

/** The model answers with the step's name, and the number of requests so far. */
async function answerTo(rounds: string[][], repeats = 1) {
  let requests = 0;
  const model = createServer(async (request, response) => {
    response.end(`${await text(request)}${++requests}`.repeat(repeats));
  }).listen(0, "127.0.0.1");
  onTestFinished(() => void model.close());
  await once(model, "listening");
  const url = `http://127.0.0.1:${(model.address() as AddressInfo).port}/`;
  await agent.call("think", { url, rounds });
  await tenure.settle();
  return { answer: await agent.call("answer"), requests };
}

test("a second run repeats only the last step, and each event shows once", async () => {
  expect(await answerTo([["a"], ["b"], ["c"]])).toEqual({ answer: "a1 b2 c4", requests: 4 });
  expect(await agent.events()).toEqual(["a", "b", "c"]);
});

test("steps run side by side, and each keeps its own result", async () => {
  const names = Array.from({ length: 50 }, (_, index) => `n${index}-`);

  const { answer, requests } = await answerTo([names]);

  expect(answer.replace(/-\d+/g, "-")).toBe(names.join(" "));
  expect(requests).toBe(51);
});

test.for([
  [["a", "a"], 1, "two steps are named 'a'"],
  [["é".repeat(129)], 1, "at most 256 bytes"],
  [["a"], 1_100_000, "the step 'a' is larger than 2 MiB"],
] as const)("bad step %# fails the effect", async ([names, repeats, why]) => {
  expect((await answerTo([[...names]], repeats)).answer).toContain(why);
});
