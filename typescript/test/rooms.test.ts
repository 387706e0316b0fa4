import { expect, test } from "vitest";
import { setUpTenure } from "tenure-objects/testing";
import { Batcher, Chat, Clock, Heir, Resuming, Team } from "./rooms/src/index.js";

const tenure = setUpTenure({ folder: "test/rooms" });

test("raw sockets and their attachments outlive a crash", async () => {
  const chat = tenure.object(Chat, "x");
  const options = { headers: { "X-Team": "blue" }, subprotocols: ["v1", "v2"] };
  const ann = await chat.connectRaw("/sync?name=ann", options);
  const bob = await chat.connectRaw("/?name=bob");
  await ann.send("\ufeffhéllo");

  await chat.crashOwner();
  await bob.send(Uint8Array.of(1, 255, 0));

  expect(ann.subprotocol).toBe("v2");
  expect(await ann.messages()).toEqual(["/sync blue", "ann: \ufeffhéllo", "bob left with 4000"]);
  expect(await bob.messages()).toEqual(["ann: \ufeffhéllo", Uint8Array.of(255, 0)]);
  expect(await bob.closing()).toEqual({ code: 4000, reason: "that is all" });
});

test("a message that fails sends nothing, and closes its socket", async () => {
  const chat = tenure.object(Chat, "x");
  const ann = await chat.connectRaw("/?name=ann");
  const bob = await chat.connectRaw("/?name=bob");

  await expect(chat.connectRaw()).rejects.toThrow("say who you are");
  await expect(bob.send("spam")).rejects.toThrow("threw Error");

  expect(await ann.messages()).toEqual(["bob left with 1011"]);
});

test("the list of open sockets follows those that join and close, also within a turn", async () => {
  const chat = tenure.object(Chat, "x");
  await chat.connectRaw("/?name=ann");
  await chat.connectRaw("/?name=bob");
  expect(await chat.call("closeFirstSocket")).toEqual([2, 1]);

  await chat.connectRaw("/?name=cy");
  await chat.connectRaw("/?name=dee");

  expect(await chat.call("closeFirstSocket")).toEqual([3, 2]);
});

test("a timer runs at its time as a turn, unless it has been cleared", async () => {
  const socket = await tenure.object(Batcher, "x").connectRaw();
  await socket.send("a");
  await tenure.advance(50);
  await socket.send("b");

  await tenure.advance(99);
  expect(await socket.messages()).toEqual([]);
  await tenure.advance(1);

  expect(await socket.messages()).toEqual(["a b"]);
});

test("an interval runs until it is cleared, or its instance ends", async () => {
  const batcher = tenure.object(Heir, "x");
  await batcher.call("tick");
  await tenure.advance(35);
  await batcher.call("stop");
  await tenure.advance(35);
  expect(await batcher.call("ticks")).toBe(3);

  await batcher.call("tick");
  await tenure.advance(10);
  await batcher.crashOwner();
  await tenure.advance(35);
  expect(await batcher.call("ticks")).toBe(4);
});

test("code that awaits a timer goes on in that timer's turn", async () => {
  const batcher = tenure.object(Batcher, "x");

  await batcher.call("countTo", { last: 3 });
  expect(await batcher.call("ticks")).toBe(1);
  await tenure.advance(10_000);

  expect(await batcher.call("pause")).toBe(4);
});

test("a timer that throws is rolled back, and its instance's sockets close", async () => {
  const batcher = tenure.object(Batcher, "x");
  const socket = await batcher.connectRaw();
  await batcher.call("failLater");

  await expect(tenure.advance(10)).rejects.toThrow("threw Error");

  expect(await batcher.call("ticks")).toBe(0);
  expect((await socket.closing())?.code).toBe(1012);
});

test("a refusal replaces a kept instance only if something is rolled back", async () => {
  const batcher = tenure.object(Batcher, "x");
  const socket = await batcher.connectRaw();
  await socket.send("a");

  await expect(batcher.call("refuse", { writes: false })).rejects.toThrow("no");
  await expect(batcher.call("refuse", { writes: 7 as never })).rejects.toThrow("writes");
  await tenure.advance(100);
  expect(await socket.messages()).toEqual(["a"]);

  await expect(batcher.call("refuse", { writes: true })).rejects.toThrow("no");
  expect((await socket.closing())?.code).toBe(1012);
});

test("a turn that is refused, or only reads, leaves no timer, but its constructor may", async () => {
  const [batcher, clock] = [tenure.object(Batcher, "x"), tenure.object(Clock, "x")];
  await clock.call("ticks");

  await expect(batcher.call("tickAndRefuse")).rejects.toThrow("no");
  await tenure.advance(20);
  await expect(batcher.call("tickInARead")).rejects.toThrow("may not leave a timer");
  await tenure.advance(20);

  expect([await batcher.call("ticks"), await clock.call("ticks")]).toEqual([0, 4]);
});

test("a crash closes a kept instance's sockets, unless its type resumes them", async () => {
  const [batcher, resuming] = [tenure.object(Batcher, "x"), tenure.object(Resuming, "x")];
  const [closes, stays] = [await batcher.connectRaw(), await resuming.connectRaw()];

  await batcher.crashOwner();
  await resuming.crashOwner();

  expect((await closes.closing())?.code).toBe(1012);
  expect(await stays.closing()).toBeUndefined();
});

test("onClientCall comes before all that a client does, and before nothing else", async () => {
  const team = tenure.object(Team, "x");
  await expect(team.connect()).rejects.toThrow("nobody may not use onConnect");

  await tenure.callAs("bob");
  await expect(team.call("promote", { who: "bob" })).rejects.toThrow("bob may not use promote");
  await expect(team.fetch("/", { method: "POST" })).rejects.toThrow("bob may not use onRequest");
  expect((await team.fetch("/")).status).toBe(204);
  expect(await team.call("admin")).toBe("ann");

  await team.callFrom("office/main", "promote", { who: "bob" });
  await team.call("promote", { who: "cy" });

  await tenure.callAs("vandal");
  await expect(team.call("admin")).rejects.toThrow("onClientCall may not write");
});
