// The compiler is the test here: each line marked as an error must be one, and no other may be.
import { Tenure } from "tenure-client";
import { useEvents, useObjectState } from "tenure-client/react";

/** This is what a client sees of a class that extends `DurableObject<{ id: string }>`. */
declare class Board {
  readonly "~event": { id: string };
  protected emit(): void;
  count(): Promise<{ total: bigint }>;
  add(args: { by: bigint }): void;
  snapshot(): { seq: number; ids: string[] };
}

const board = new Tenure({ edges: "http://localhost:7400" }).object<Board>("board", "plans");

board.subscribe({ onEvent: (event) => event.id satisfies string });
await board.call("add", { by: 1 });
useEvents(board, (event) => event.id satisfies string);
useObjectState(board, {
  load: () => board.read("snapshot"),
  reduce: ({ ids }, { id }, seq) => ({ seq, ids: [...ids, id] }),
}).state?.ids satisfies string[] | undefined;

// @ts-expect-error: the events have no such member.
board.subscribe({ onEvent: (event) => event.text });
// @ts-expect-error: the method is protected.
await board.call("emit");
// @ts-expect-error: JSON.parse gives a number, whatever the object has returned.
(await board.read("count")).total satisfies bigint;
// @ts-expect-error: events cannot be applied to a state without a seq.
useObjectState(board, { load: () => board.read("count"), reduce: () => ({ total: 1 }) });
