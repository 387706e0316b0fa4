// What the host asks a worker to run: a method or a hook, its arguments, and perhaps `onClientCall`
// before it.

import type { ClientCall } from "../hooks.js";
import { argumentOfHook, argumentsOf } from "./arguments.js";
import { TIMER } from "./instance-timers.js";
import { types } from "./registry.js";
import { type Turn, turnOf } from "./turn.js";
import { requestIn } from "./web.js";

export type Instance = Record<string, (...args: unknown[]) => unknown>;

/**
 * An order is a method's name. If `onClientCall` is to run first, "?r" or "?w" comes before it, or
 * "?e" if an editor's change waits for that.
 */
export function methodIn(order: string): string {
  return order[0] === "?" ? order.slice(2) : order;
}

/** For a raw socket's message, `reading` is the socket and `json` the message. */
export function argumentsFor(
  type: string,
  method: string,
  reading: string,
  json: string,
): unknown[] {
  const schema = types.method(type, method)?.arguments;
  if (schema) {
    return [argumentsOf(schema, reading, json)];
  }
  switch (method) {
    case "onText":
      return [reading, json];
    case "onBytes":
      return [reading, new Uint8Array(Buffer.from(json, "base64"))];
    case "onSocketClose": {
      const { socket, code, reason } = JSON.parse(json) as Record<string, unknown>;
      return [socket, code, reason];
    }
    case TIMER:
      return [Number(json)];
    case "onEdit":
      return [];
    case "onRequest":
      return [requestIn(json)];
    default:
      return [argumentOfHook(method, json)];
  }
}

/** Returns what the method returns, or a promise of that. */
export function carryOut(order: string, turn: Turn, instance: Instance, args: unknown[]): unknown {
  const method = methodIn(order);
  if (method === order) {
    turn.tell("method");
    return invoke(method, turn, instance, args);
  }
  turn.tell("clientCall");
  const verdict = instance.onClientCall!({
    method,
    isReadOnly: order[1] === "r",
  } satisfies ClientCall);
  const goOn = () => {
    // This throws if the run has failed or ended meanwhile.
    turnOf(turn.owner).tell("method");
    return order[1] !== "e" || admitEdit(turn) ? invoke(method, turn, instance, args) : undefined;
  };
  return isPromise(verdict) ? Promise.resolve(verdict).then(goOn) : goOn();
}

/** An editor's change has waited for `onClientCall`. Returns whether the document has changed. */
function admitEdit(turn: Turn): boolean {
  const before = turn.lastEvent;
  turn.lastEvent = Number(turn.ask("yjs", "admit")[0]);
  return turn.lastEvent > before;
}

function invoke(method: string, turn: Turn, instance: Instance, args: unknown[]): unknown {
  turn.owner.beforeMethod?.();
  turn.beforeMethod?.();
  return method === TIMER ? turn.owner.timers!.run(args[0] as number) : instance[method]!(...args);
}

export function isPromise(value: unknown): value is PromiseLike<unknown> {
  return typeof (value as PromiseLike<unknown> | undefined)?.then === "function";
}
