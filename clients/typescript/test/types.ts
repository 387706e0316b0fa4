// The compiler is the test here: each line marked as an error must be one, and no other may be.
import { Tenure } from "tenure-client";

interface Counter {
  add(args: { by: number }): number;
  get(): number;
}

const tenure = new Tenure({ edges: "http://localhost:7400" });
const counter = tenure.object<Counter, { total: number }>("counter", "visits");

(await counter.call("add", { by: 1 }, { key: "k" })) satisfies number;
(await counter.read("get")) satisfies number;
counter.subscribe({ onEvent: (event) => event.total satisfies number });
await tenure.object("anything", "goes").call("method", { x: 1 });
await tenure.object("anything", "goes").call("method");

// @ts-expect-error: there is no such method.
await counter.call("subtract", { by: 1 });
// @ts-expect-error: the argument is missing.
await counter.call("add");
// @ts-expect-error: the argument has the wrong type.
await counter.call("add", { by: "1" });
// @ts-expect-error: the result has another type.
(await counter.read("get")) satisfies string;
