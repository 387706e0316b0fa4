import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { Rejected } from "tenure-objects";
import { setUpTenure } from "tenure-objects/testing";
import { describe, expect, onTestFinished, test } from "vitest";
import {
  Cabinet,
  Errand,
  fetchText,
  Form,
  Lobby,
  Notes,
  Rogue,
  Shelf,
  Vault,
  Wallet,
} from "./zoo/src/index.js";

const tenure = setUpTenure({ folder: "test/zoo", config: { colour: "red" } });

describe("fields whose names the build cannot tell", () => {
  const cabinet = tenure.object(Cabinet, "one");

  test.each(["anyName", "generic", "mixedIn", "shown", "hidden"] as const)(
    "%s is held to its own type",
    async (field) => {
      expect(await cabinet.call("set", { field, value: 1 })).toBe(1);
      await expect(cabinet.call("set", { field, value: "1" })).rejects.toThrow("it is a string");
    },
  );

  test("a template does not take the type of a field whose name fits it", async () => {
    expect(await cabinet.call("set", { field: "team", value: "Reds" })).toBe("Reds");
    await expect(cabinet.call("set", { field: "team", value: 1 })).rejects.toThrow("is a number");
  });
});

describe("state", () => {
  const shelf = tenure.object(Shelf, "one");

  test("a value that does not fit its declared type is not stored", async () => {
    await expect(shelf.call("countFromText")).rejects.toThrow(
      "not of its declared type: it is a string",
    );
  });

  test.for([
    "undefined",
    "NaN",
    "bigint",
    "Map",
    "Date",
    "bytes",
    "marks",
    "null",
    "dictionary",
    "emptyDictionary",
  ])("%s is stored whole", async (kind) => {
    await shelf.call("store", { kind });
    await shelf.crashOwner();

    expect(await shelf.call("isWhole", { kind })).toBe(true);
  });

  test.for([
    ["instance", "its 'at[0]' is of the class Point"],
    ["subclass", "it is of the class"],
    ["function", "its 'run' is a function"],
    ["symbol", "a symbol for a key"],
    ["ring", "contains itself"],
    ["namedDate", "Date and has named members"],
    ["namedSet", "Set and has named members"],
    ["namedMap", "Map and has named members"],
    ["namedBytes", "Uint8Array and has named members"],
    ["namedBuffer", "Buffer and has named members"],
    ["match", "holes or named members"],
    ["holes", "holes or named members"],
  ] as const)("%s cannot be stored", async ([kind, why]) => {
    await expect(shelf.call("store", { kind })).rejects.toThrow(why);
  });

  test.for(["undefined", "NaN", "Map", "Date", "bytes", "instance", "function", "ring"])(
    "%s is refused in a result and in an event",
    async (kind) => {
      await expect(shelf.call("give", { kind })).rejects.toThrow("cannot be sent as JSON");
      await expect(shelf.call("announce", { kind })).rejects.toThrow("cannot be sent as JSON");
      expect(await shelf.events()).toEqual([]);
    },
  );

  test("large numbers are sent with every digit", async () => {
    expect(await shelf.call("give", { kind: "bigint" })).toEqual([1, -(2n ** 70n), 2 ** 60, 1e20]);
  });

  test("a map is ordered, and sees its turn's writes", async () => {
    expect(await shelf.call("put", { items: { c: 1, b3: null, b2: 1, b1: 1, a: 1 } })).toBe(5);

    expect(await shelf.call("survey")).toEqual({
      narrowed: "b3",
      between: "a,b1",
      last: "b3,c",
      some: "c,a",
      has: [true, false],
      sizeAfterClear: 0,
    });
  });

  test("half a surrogate pair is refused as a key", async () => {
    await expect(shelf.call("put", { items: { "\ud83d": 1 } })).rejects.toThrow("surrogate");
  });

  test("a log keeps its last entries", async () => {
    expect(await shelf.call("append", { entries: ["a", "b", null, "d"] })).toEqual({
      indexes: [0, 1, 2, 3],
      kept: ["b", null, "d"],
      size: 4,
    });
  });

  test("plain fields last until a turn fails, whose writes and message are dropped", async () => {
    await tenure.runsPerTurn(1);
    await shelf.call("add");
    expect(await shelf.call("add")).toEqual([2, 2]);

    await expect(shelf.call("add", { fails: true })).rejects.toThrow(
      /^shelf.add threw RangeError$/,
    );
    expect(await shelf.call("add")).toEqual([3, 1]);
    expect(await shelf.crashOwnerDuring("add")).toEqual([4, 1]);
  });

  test("a read-only method may not write", async () => {
    await expect(shelf.call("cheat")).rejects.toThrow("may not write");
  });

  test("a deleted object looks new at once", async () => {
    await shelf.call("add");

    expect(await shelf.call("restart")).toBe(0);
  });
});

describe("arguments", () => {
  const form = tenure.object(Form, "one");
  const untyped = tenure.object("questionnaire", "one");

  test("those that fit arrive with their declared types", async () => {
    const args = {
      count: 3,
      large: 5n,
      shapes: [{ kind: "dot" as const, at: [1, 2] as [number, number] }],
      tree: { children: [{ children: [] }] },
      nullable: null,
      byId: { 7: "x", [-1.5]: "y" },
      any: { digits: 2n ** 64n, text: "12345678901234567890" },
    };

    expect(await form.call("echo", args)).toEqual(args);
    expect(await form.call("sum", { bytes: new Uint8Array([1, 255]) })).toBe(256);
    expect(await untyped.call("echo", { text: null })).toStrictEqual({});
  });

  test.for([
    [{ text: 5 }, "argument 'text' must be a string"],
    [{ count: 1.5 }, "argument 'count' must be a whole number"],
    [{ ratio: 2n ** 53n + 1n }, "argument 'ratio' has more digits than a number can hold"],
    [{ size: "huge" }, `argument 'size' must be "small" or "big"`],
    [{ shapes: [{ kind: "label" }] }, "argument 'shapes[0].text' is missing"],
    [{ shapes: [{ kind: "blob" }] }, `argument 'shapes[0].kind' must be "dot" or "label"`],
    [{ shapes: [{ kind: "dot", at: [1] }] }, "argument 'shapes[0].at' needs 2 elements"],
    [{ tree: { children: [{ children: 1 }] } }, "'tree.children[0].children' must be an array"],
    [{ nullable: 1 }, "argument 'nullable' must be null or a string"],
    [{ byId: { seven: "x" } }, "is not a number, as every key here must be"],
    [{ colour: "red" }, "argument 'colour' is unknown"],
    [{ toString: 1 }, "argument 'toString' is unknown"],
  ] as const)("%o is refused", async ([args, why]) => {
    await expect(untyped.call("echo", args)).rejects.toThrow(why);
  });

  test.for(["hidden", "secret", "emit", "constructor", "onAlarm"])(
    "%s is no method",
    async (name) => {
      await expect(untyped.call(name)).rejects.toThrow("there is no method");
    },
  );

  test("npm packages and the web's APIs work", async () => {
    expect(await form.call("useLibraries", { email: "a@example.com" })).toEqual({
      isEmail: true,
      text: "hello",
      digestBytes: 32,
      query: "email=a%40example.com",
    });
  });

  test("the caller, the time and the configuration are the host's", async () => {
    await tenure.callAs("ann", { moderator: true });

    expect(await form.call("whoAndWhen")).toEqual({
      name: "one",
      caller: { subject: "ann", claims: { sub: "ann", moderator: true } },
      now: "2030-01-01T00:00:00.000Z",
      settings: ["red", "usual"],
    });
  });
});

describe("other objects", () => {
  const [ann, bob] = [tenure.object(Wallet, "ann"), tenure.object(Wallet, "bob")];
  const balances = async () => [await ann.call("balance"), await bob.call("balance")];

  test("a call is saved with its turn, or not at all", async () => {
    expect(await ann.call("pay", { to: "bob", amount: 10n })).toBe("bigint 110");
    await expect(ann.call("pay", { to: "bob", amount: 30n })).rejects.toThrow(Rejected);

    expect(await balances()).toEqual([90n, 110n]);
    expect(await bob.events()).toEqual(["from ann"]);
  });

  test("a result is read as the variant that has all its members", async () => {
    expect(await tenure.object(Form, "one").call("typeOfOthersPrice")).toBe("bigint");
  });

  test("an independent call stays done", async () => {
    const payment = ann.call("pay", { to: "bob", amount: 30n, isIndependent: true });

    await expect(payment).rejects.toThrow("too little");
    expect(await balances()).toEqual([100n, 130n]);
  });

  test("each name serves one independent call of a turn", async () => {
    await ann.call("tip", { to: "bob", names: ["cook", "waiter"] });
    const twice = ann.call("tip", { to: "bob", names: ["cook", "cook"] });

    await expect(twice).rejects.toThrow('independently("cook") twice');
    await expect(ann.call("tip", { to: "bob", names: [""] })).rejects.toThrow("not empty");
    expect(await balances()).toEqual([100n, 103n]);
  });

  test("a callee's rejection can be caught, or else reaches the client whole", async () => {
    const call = { type: "wallet", method: "receive", args: { amount: 60 } };

    expect(await ann.call("relay", call)).toBe("Rejected full");
    expect(await ann.call("relay", { ...call, method: "none" })).toBe("CallFailed unknown_method");
    await expect(ann.call("pay", { to: "bob", amount: 60n })).rejects.toMatchObject({
      code: "full",
      data: { room: 50 },
    });
  });

  test("a message is applied once, or comes back", async () => {
    await ann.call("post", { to: "bob", amount: 40n });
    await ann.call("post", { to: "bob", amount: 20n });
    expect(await balances()).toEqual([40n, 100n]);
    await tenure.settle();

    expect(await balances()).toEqual([60n, 140n]);
    expect(await ann.events()).toEqual(["wallet/bob receive full"]);
  });

  test("an alarm rings once, at its time, unless it is cleared", async () => {
    await ann.call("remind", { name: "cleared", inMillis: 1 });
    const time = await ann.call("remind", { name: "rent", inMillis: 60_000 });
    await tenure.advance(59_999);
    expect(await ann.events()).toEqual([]);
    await tenure.advance(100_000);

    expect(time).toBe("2030-01-01T00:01:00.000Z");
    expect(await ann.events()).toEqual([`rent ${time} 1`]);
  });
});

describe("SQL", () => {
  const notes = tenure.object(Notes, "one");

  test("statements share the fate of their turn", async () => {
    expect(await notes.call("add", { text: "milk" })).toBe(1);
    expect(await notes.call("add", { text: "milk" })).toBe("UNIQUE constraint failed: notes.text");
    await expect(notes.call("add", { text: "tea", regrets: true })).rejects.toThrow(Rejected);
    await notes.crashOwner();

    const statement = "SELECT * FROM notes";
    expect(await notes.call("query", { statement })).toEqual([{ id: 1, text: "milk" }]);
  });

  test.for([
    ["SELECT nothing_there", "no such column"],
    ["SELECT 1 AS a, 2 AS a", "two columns are named 'a'"],
    ["DELETE FROM notes", "may not"],
  ] as const)("%s fails", async ([statement, why]) => {
    await expect(notes.call("query", { statement })).rejects.toThrow(why);
  });

  test("arrays have columns of one name", async () => {
    const statement = "SELECT 1 AS a, 2 AS a UNION ALL SELECT 3, 4";

    expect(await notes.call("arrays", { statement })).toEqual({
      columns: ["a", "a"],
      rows: [
        [1, 2],
        [3, 4],
      ],
    });
  });

  test("a savepoint undoes its own work, and may not be async", async () => {
    await notes.call("addNested", { texts: ["a", "b", "c"], failsAt: "b" });
    await expect(notes.call("addLate")).rejects.toThrow("may not be async");

    const statement = "SELECT text FROM notes";
    expect(await notes.call("query", { statement })).toEqual([{ text: "a" }]);
  });

  test("values are neither rounded nor cut", async () => {
    expect(await notes.call("roundTrip")).toEqual([
      "object null",
      "number 1",
      "number 7",
      "number 0.5",
      "bigint 4611686018427387904",
      "string hé",
      "object 1,255",
      "number Infinity",
    ]);
  });
});

test("sockets are admitted, told apart, counted and closed", async () => {
  const lobby = tenure.object(Lobby, "one");
  await expect(lobby.connect()).rejects.toMatchObject({ code: "not_invited" });
  const first = await lobby.connect({ invitation: "yes" });
  const second = await lobby.connect({ invitation: "yes" });
  await first.call("whisper", { to: [second.id], text: "psst" });
  await lobby.call("kick", { socket: first.id });

  expect(await second.messages()).toEqual(["welcome", { from: first.id, text: "psst" }]);
  expect(await first.isOpen()).toBe(false);
  expect((await lobby.events()).map((event) => event.online)).toEqual([1, 2, 1]);
});

describe("effects", () => {
  const errand = tenure.object(Errand, "one");

  test("one fetches under the same key in every run, and has one outcome", async () => {
    const seen: string[] = [];
    const server = createServer(({ headers, url }, response) => {
      seen.push(`${headers["idempotency-key"]} ${headers.colour}`);
      response.writeHead(url === "/" ? 200 : 404).end("fetched");
    }).listen(0, "127.0.0.1");
    onTestFinished(() => void server.close());
    await once(server, "listening");
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;

    const key = await errand.call("fetch", { url });
    await tenure.settle();
    expect(seen).toEqual([`${key} red`, `${key} red`]);
    expect(await errand.call("outcome")).toBe("fetched at 7");
    expect(await errand.events()).toEqual(["fetching"]);

    await errand.call("fetch", { url: `${url}missing` });
    await tenure.settle();
    expect(await errand.call("outcome")).toBe("refused: the server said 404");
  });

  test("one that is cancelled fails", async () => {
    expect(await errand.call("regret")).toEqual([true, false]);
    await tenure.settle();

    expect(await errand.call("outcome")).toMatch(/^cancelled: /);
  });

  test("a test can stand in for one", async () => {
    await tenure.replaceEffect(fetchText, ({ url }) => ({ text: url, at: new Date(9) }));
    await errand.call("fetch", { url: "nowhere" });
    await tenure.settle();

    expect(await errand.call("outcome")).toBe("nowhere at 9");
  });
});

describe("exposure", () => {
  const vault = tenure.object(Vault, "one");

  test("a handler gets a Request, and returns a Response", async () => {
    const init = { headers: { "x-note": "hello" }, anonymous: true };
    const response = await vault.fetch("/open/a%20b?q=1?2", init);

    expect([response.status, response.headers.get("x-answer")]).toEqual([202, "yes"]);
    expect(await response.json()).toEqual(["/open/a%20b", "1?2", "hello"]);
  });

  test("a handler's URL has the query as it was sent", async () => {
    const response = await vault.fetch("/open/a?q=it's");

    expect(response.headers.get("x-url")).toBe("http://object/open/a?q=it's");
  });

  test.for(["/file", "/open/../file", "/open/%2E./file", "/open/..\\file", "/open/.\t./file"])(
    "%s is not public",
    async (path) => {
      await expect(vault.fetch(path, { method: "PUT", anonymous: true })).rejects.toThrow(
        /path|token|scope/,
      );

      expect(await vault.call("download")).toBeUndefined();
    },
  );

  test("bytes are a body, a result and an event, and a GET cannot store them", async () => {
    const body = new Uint8Array([0, 255, 10]);
    await vault.fetch("/file", { method: "PUT", body });
    await expect(vault.fetch("/file")).rejects.toThrow("GET");

    expect([await vault.call("download"), ...(await vault.events())]).toEqual([body, body]);
  });

  test("the override of an internal method is only for objects", async () => {
    await expect(vault.call("stamp", { id: "mine" })).rejects.toThrow("a client cannot call it");

    expect(await vault.callFrom("vault/two", "stamp", { id: "its" })).toBe("stamped its");
    expect(await vault.call("register")).toMatch(/^stamped [\da-f-]{36}$/);
  });
});

describe("mistakes", () => {
  const rogue = tenure.object(Rogue, "one");

  test.for([
    ["forgetAwait", "is an await missing?"],
    ["dropRejection", "threw SyntaxError"],
    ["waitForEver", "can never happen"],
    ["fetchInTurn", "only an effect may use fetch"],
    ["overflowWhileAsking", "threw RangeError"],
    ["writeForEver", "wrote more than 16 MiB"],
  ] as const)("%s fails its own turn only", async ([method, why]) => {
    await expect(rogue.call(method)).rejects.toThrow(why);

    expect(await rogue.call("add")).toBe(1);
  });

  test("a turn that leaves timers fails, and they never run", async () => {
    await expect(rogue.call("leaveTimers")).rejects.toThrow("a timer cannot outlast its turn");
    await rogue.call("wakeAndWait");

    expect(await rogue.call("get")).toBe(0);
  });

  test("a package's background timer that is due runs before the next turn", async () => {
    await tenure.runsPerTurn(1);
    await rogue.call("saveClock");
    await sleep(50);

    expect(await rogue.call("saveClock")).toBe(false);
  });

  test("a package's timer without unref() fails its turn, and its cache is not used", async () => {
    await tenure.runsPerTurn(1);

    await expect(rogue.call("cacheBriefly")).rejects.toThrow("has left a timer running");
    await expect(rogue.call("cacheBriefly")).rejects.toThrow("has left a timer running");
  });

  test("a timer that is cleared as its turn ends does no harm", async () => {
    expect(await rogue.call("addInTime")).toBe(1);
  });

  test("a promise of an earlier turn cannot write in a later one of the same instance", async () => {
    await tenure.runsPerTurn(1);
    await rogue.call("leaveSleeper");

    await expect(rogue.call("wakeAndWait")).rejects.toThrow("left behind used the object");
    expect(await rogue.call("wakeAndWait")).toEqual([expect.stringContaining("after its turn")]);
    expect(await rogue.call("get")).toBe(0);
  });
});
