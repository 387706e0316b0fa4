import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { Tenure } from "tenure-client";
import { ok, scriptedEdge } from "./scripted-edge.js";

class Money {
  currency = "EUR";
  #cents = 5;
  get cents() {
    return this.#cents;
  }
}

const secrets = new WeakMap();
class Compiled {
  constructor() {
    secrets.set(this, 5);
  }
  get cents() {
    return secrets.get(this);
  }
}

// This is how tsc compiles a private field for a target before ES2022.
const _Lowered_cents = new WeakMap();
class Lowered {
  constructor() {
    this.currency = "EUR";
    _Lowered_cents.set(this, 5);
  }
}

class Point {
  x = 1;
  get twice() {
    return this.#times(2);
  }
  #times(factor) {
    return factor * this.x;
  }
}

const WOULD_CHANGE = {
  "a Float32Array": new Float32Array(2),
  "a Blob": new Blob(["text"]),
  "a File": new File(["text"], "a.txt"),
  "a FormData": new FormData(),
  "a URLSearchParams": new URLSearchParams("a=1"),
  "a Headers": new Headers({ a: "1" }),
  "a stream": new ReadableStream(),
  "a Map of another context": runInNewContext("new Map([[1, 2]])"),
  "a WeakSet": new WeakSet(),
  "an iterator": [1].values(),
  "a Promise": Promise.resolve(1),
  "a RegExp": /a/,
  "an Error": new Error("why"),
  "an invalid Date": new Date(NaN),
  "a boxed NaN": Object(NaN),
  "a function": () => 1,
  "a symbol": Symbol("a"),
  "undefined in an array": [undefined],
  "an instance with private fields": new Money(),
  "an instance that inherits private fields": new (class extends Money {})(),
  "an instance with private fields for an older target": new Lowered(),
  "an instance with private fields, minified": runInNewContext(
    "var e=new WeakMap,c=(t,m,v)=>m.set(t,v);new class{constructor(){this.a=1;c(this,e,5)}}",
  ),
  "an instance whose private field only a static method reads": new (class {
    currency = "EUR";
    #cents = 5;
    static centsOf(sum) {
      return sum.#cents;
    }
  })(),
  "an instance whose getter has data of its own": Object.assign(new Compiled(), { a: 1 }),
  "an array with a named member": Object.assign([1], { total: 1 }),
  "an instance with only getters": new Compiled(),
  "an object that inherits data": Object.create({ a: 1 }),
};

for (const [kind, value] of Object.entries(WOULD_CHANGE)) {
  test(`${kind} is refused before anything is sent, whatever the JSON library`, async (t) => {
    const edge = await scriptedEdge(t, ok(1));

    for (const json of [undefined, JSON]) {
      const register = new Tenure({ edges: edge.url, json }).object("register", "x");
      await assert.rejects(register.call("set", { value: { deep: [value] } }), TypeError);
      await assert.rejects(register.call("set", value), TypeError);
      await assert.rejects(register.read("find", { value }), TypeError);
      await assert.rejects(register.read("find", value), TypeError);
    }

    assert.equal(edge.requests.length, 0);
  });
}

test("values that JSON can carry arrive whole", async (t) => {
  const edge = await scriptedEdge(t, ok(1));
  const bare = Object.assign(Object.create(null), { a: 1 });
  const foreign = runInNewContext("({ a: [1], none: {} })");
  const value = [
    new Date(0),
    new URL("http://a.example/"),
    new Point(),
    Object("a"),
    bare,
    foreign,
  ];

  await new Tenure({ edges: edge.url })
    .object("register", "x")
    .call("set", { value, absent: undefined });

  assert.deepEqual(JSON.parse(edge.requests[0].body), {
    value: [
      "1970-01-01T00:00:00.000Z",
      "http://a.example/",
      { x: 1 },
      "a",
      { a: 1 },
      { a: [1], none: {} },
    ],
  });
});

test("another JSON library may write the values that it knows", async (t) => {
  const edge = await scriptedEdge(t, ok(1));
  const write = (_, it) => (it instanceof Set ? [...it] : typeof it === "bigint" ? `${it}` : it);
  const json = { parse: JSON.parse, stringify: (it) => JSON.stringify(it, write) };

  await new Tenure({ edges: edge.url, json })
    .object("register", "x")
    .call("set", { tags: new Set([1]), large: 7n });

  assert.equal(edge.requests[0].body, '{"tags":[1],"large":"7"}');
});

test("-0 and integers beyond 2^53 keep their digits, in both directions", async (t) => {
  const answer = '[9007199254740993,9007199254740991,"\\"9007199254740993",0.12345678901234568]';
  const edge = await scriptedEdge(t, (response) => response.end(answer));
  const register = new Tenure({ edges: edge.url }).object("register", "x");

  const result = await register.call("set", { value: [-0, -9007199254740993n] });

  assert.equal(edge.requests[0].body, '{"value":[-0,-9007199254740993]}');
  assert.deepEqual(result, [
    9007199254740993n,
    9007199254740991,
    '"9007199254740993',
    0.12345678901234568,
  ]);
});
