import { createHash } from "node:crypto";
import { expect, test } from "vitest";
import { FieldSnapshot } from "../dist/worker/field-snapshot.js";
import { noteLoweredFields } from "../dist/worker/private-fields.js";

class Batch {
  #lines: string[] = [];

  add(line: string) {
    this.#lines.push(line);
  }
}

class Base {
  #total = 0n;

  count() {
    return ++this.#total;
  }
}

/** This is what a compiler makes of a `#field` beside a decorator. */
const lowered = new WeakMap<object, number>();

class Inbox extends Base {
  readonly isLowered = lowered.set(this, 0).has(this);
  readonly pair = [{}, {}];
  chosen = this.pair[0]!;
  extra: unknown;
  readonly byTopic = new Map([["news", new Batch()]]);
  readonly itself = this;
  settings = { ratio: NaN };

  get trap(): never {
    throw new Error("a getter has run");
  }
}

test.for<[string, (inbox: Inbox) => unknown, boolean]>([
  ["nothing", () => {}, false],
  ["an object for an equal one", (inbox) => (inbox.settings = { ratio: NaN }), false],
  ["a member", (inbox) => (inbox.settings.ratio = 1), true],
  ["a private field of a base class", (inbox) => inbox.count(), true],
  ["a lowered private field", (inbox) => lowered.set(inbox, 1), true],
  ["a library's private list", (inbox) => inbox.byTopic.get("news")!.add("x"), true],
  ["which of two equal objects it holds", (inbox) => (inbox.chosen = inbox.pair[1]!), true],
])("a run changes %s", ([, change, isSeen]) => {
  const inbox = noteLoweredFields(() => new Inbox());
  const before = new FieldSnapshot(inbox, { type: "inbox", name: "x" });

  change(inbox);

  expect(before.provesUnchanged()).toBe(!isSeen);
});

test.for<[string, unknown]>([
  ["a closure", () => {}],
  ["a getter", Object.defineProperty({}, "next", { get: () => 1 })],
  ["a large list", Array.from({ length: 20_000 }, () => 0)],
  ["a promise", Promise.resolve()],
  ["a WeakMap", new WeakMap()],
  ["a hash", createHash("sha256")],
  ["an object with lowered fields that no constructor has made", new Inbox()],
])("a field holds %s, so nothing is proven", ([, extra]) => {
  const inbox = noteLoweredFields(() => new Inbox());
  inbox.extra = extra;

  expect(new FieldSnapshot(inbox, { type: "inbox", name: "x" }).provesUnchanged()).toBe(false);
});
