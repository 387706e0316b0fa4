import { setUpTenure } from "tenure-objects/testing";
import { expect, test } from "vitest";
import { Feed } from "./zoo/src/index.js";

const tenure = setUpTenure({ folder: "test/zoo", config: { colour: "red" } });
const feed = tenure.object(Feed, "one");
const print = (query: string) => feed.fetch(`/print?${query}`, { method: "POST" });

test.for([
  [0, 4],
  [3, 4],
  [2, 3_000_000],
] as const)("an effect writes %i lines of %i bytes", async ([lines, width]) => {
  const response = await print(`lines=${lines}&width=${width}`);

  const expected = Array.from({ length: lines }, (_, at) => `${at}`.padEnd(width - 1, ".") + "\n");
  expect((await response.text()) === expected.join("")).toBe(true);
  expect([...response.headers]).toEqual([["content-type", "text/plain"]]);
  expect(await feed.call("outcome")).toBe("printed");
});

test("an effect that fails breaks its response off", async () => {
  await expect(print("lines=1&width=4&fails=1")).rejects.toThrow("broken off");
});

test("an emoji may be divided between two writes, but half of one breaks the response off", async () => {
  const spell = (query: string) => feed.fetch(`/spell?${query}`, { method: "POST" });

  expect(await (await spell("from=0&to=4")).text()).toBe("a🎉b");
  await expect(spell("from=0&to=2")).rejects.toThrow("broken off");
  await expect(spell("from=2&to=4")).rejects.toThrow("broken off");
});

test("only an effect of the same turn can be streamed", async () => {
  await expect(feed.fetch("/foreign", { method: "POST" })).rejects.toThrow("this turn has started");
});

test("events are streamed after the handler's number, or the client's", async () => {
  await feed.call("post", { text: "a" });
  await feed.call("post", { text: "b\nc" });

  const fresh = await feed.fetch("/events?after=1");
  const resumed = await feed.fetch("/events?after=2", { headers: { "last-event-id": "1" } });

  expect(fresh.headers.get("x-note")).toBe("live");
  expect(await fresh.text()).toBe('id: 1\n\nid: 2\ndata: "b\\nc"\n\n');
  expect(await resumed.text()).toContain("id: 2\ndata");
});
