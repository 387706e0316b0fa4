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
    this.#total++;
  }
}

/** This is what a compiler makes of a `#field` beside a decorator. */
const lowered = new WeakMap<object, number>();

class Inbox extends Base {
  readonly isLowered = lowered.set(this, 0).has(this);
  readonly large = Array.from({ length: 100_000 }, (_, at) => ({ at }));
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
  ["the end of a large list", (inbox) => inbox.large.push({ at: 0 }), true],
])("a run changes %s", ([, change, isSeen]) => {
  const inbox = noteLoweredFields(() => new Inbox());
  const before = new FieldSnapshot(inbox, { type: "inbox", name: "x" });

  change(inbox);

  expect(before.isOutdated()).toBe(isSeen);
});
