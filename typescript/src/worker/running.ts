import { AsyncLocalStorage } from "node:async_hooks";
import { Violation } from "../errors.js";
import type { Turn } from "./turn.js";

/** Follows a turn through its promises and timers, so that what it leaves behind is recognised. */
const origins = new AsyncLocalStorage<Turn>();

export const turns = {
  run: <R>(turn: Turn, code: () => R): R => origins.run(turn, code),

  /** What a kept instance has left behind, such as an awaited timer, goes on in its running turn. */
  getStore(): Turn | undefined {
    const origin = origins.getStore();
    return origin?.owner.runningTurn ?? origin;
  },
};

/** Fails the calling code's turn, if it has one. Returns the error, for the caller to throw. */
export function failTurn<E>(error: E): E {
  turns.getStore()?.fail(error);
  return error;
}

/** Refuses what a turn has asked for. It fails even if it catches this, or half of it would be saved. */
export function refusal(why: string): Violation {
  return failTurn(new Violation(why));
}
