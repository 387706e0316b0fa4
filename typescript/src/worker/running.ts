import { AsyncLocalStorage } from "node:async_hooks";
import { Violation } from "../errors.js";
import type { Turn } from "./turn.js";

/** Follows a turn through its promises and timers, so that what it leaves behind is recognised. */
export const turns = new AsyncLocalStorage<Turn>();

/** Fails the calling code's turn, if it has one. Returns the error, for the caller to throw. */
export function failTurn<E>(error: E): E {
  turns.getStore()?.fail(error);
  return error;
}

/** Refuses what a turn has asked for. It fails even if it catches this, or half of it would be saved. */
export function refusal(why: string): Violation {
  return failTurn(new Violation(why));
}
