// Runs many calls before their turns, which saves each of them a trip between the processes. The host
// takes such a run over only if the turn has the inputs that the run had. See Java's ScriptForecast.

import { toSentOrBytes } from "../values/encode.js";
import { requireKnownHooks } from "./agreement.js";
import { quit, toHost } from "./frames.js";
import { isBloated } from "./guard.js";
import * as leftovers from "./leftovers.js";
import { argumentsFor, carryOut, type Instance, isPromise, methodIn } from "./orders.js";
import { types } from "./registry.js";
import { turns } from "./running.js";
import { Turn } from "./turn.js";

/** The host's loop waits for the batch, so calls beyond these limits are left to their turns. */
const MOST_MILLIS = 5;
const MOST_ANSWER_BYTES = 128 * 1024;

const FIELDS_BEFORE_INPUTS = 6;

export function runBatch(request: string[], then: () => void): void {
  const endMillis = performance.now() + MOST_MILLIS;
  const runs = new Map<number, Turn>();
  let last: Turn | undefined;
  leftovers.watchForLeftovers(true);
  for (let at = 1, index = 0; at < request.length; index++) {
    const start = at;
    at += FIELDS_BEFORE_INPUTS + Number(request[at + FIELDS_BEFORE_INPUTS - 1]);
    // A call that comes without inputs follows the one before it, in the same object.
    const follows = at === start + FIELDS_BEFORE_INPUTS;
    if (follows && last!.failure) {
      continue;
    }
    const inputs = follows ? last!.nextInputs() : request.slice(start + FIELDS_BEFORE_INPUTS, at);
    last = runCall(index, request.slice(start, start + FIELDS_BEFORE_INPUTS), inputs);
    runs.set(index, last);
    if (toHost.size > MOST_ANSWER_BYTES || performance.now() > endMillis) {
      break;
    }
  }
  leftovers.cancelTimeoutsSoon();
  leftovers.watchForLeftovers(false);
  setImmediate(() => {
    finish(runs);
    then();
  });
  leftovers.watchForLeftovers(true);
}

function runCall(index: number, call: string[], inputs: string[]): Turn {
  const [type = "", order = "", reading = "", json = "", name = ""] = call;
  const turn = new Turn({ type, name }, inputs, quit, /* isInBatch= */ true);
  const sizeBefore = toHost.size;
  try {
    toHost.add(["ran", index, inputs]);
    turns.run(turn, () => {
      const method = methodIn(order);
      const args = argumentsFor(type, method, reading, json);
      const { objectClass, description } = types.named(type)!;
      const [instance] = turn.construct(objectClass);
      requireKnownHooks(instance, description);
      const returned = carryOut(order, turn, instance as Instance, args);
      const result = isPromise(returned) || types.method(type, method) ? returned : null;
      // A promise cannot be sent, so this also gives up a method that awaits.
      toHost.add(["end", false, "returned", toSentOrBytes(result ?? null, "the result")]);
    });
  } catch (error) {
    turn.fail(error);
  }
  turn.isOpen = false;
  if (turn.failure) {
    toHost.cutTo(sizeBefore);
  }
  return turn;
}

/** By now the promises that the runs have left are settled, and may have failed those runs. */
function finish(runs: Map<number, Turn>): void {
  leftovers.watchForLeftovers(false);
  const isVoid = leftovers.cancelTimers();
  const givenUp: string[] = [];
  for (const [index, turn] of runs) {
    turn.isOver = true;
    if (turn.failure || isVoid) {
      givenUp.push(String(index));
    }
  }
  toHost.add([isVoid || leftovers.hasLeftSomethingOpen() || isBloated(), givenUp]);
  toHost.send();
}
