import { inspect } from "node:util";
import { OtherVersion, Rejected, Violation } from "../errors.js";
import { toSent } from "../values/encode.js";
import { Mismatch } from "./arguments.js";
import type { Field } from "./frames.js";

const MOST_CAUSES = 16;
const MOST_TRACE_CHARS = 20_000;

/** The frames of Node and of this package, which tell an author nothing. */
const FOREIGN_FRAME = /\n\s+at (?:.*\()?(?:node:|\S*\/tenure-objects\/(?:src|dist)\/)\S*/g;

const rejections = new WeakMap<Error, Rejected>();

/** Code may catch the error as what it is. If none does, the turn ends in the rejection. */
export function rejectingUnlessCaught(error: Error, rejection: Rejected): Error {
  rejections.set(error, rejection);
  return error;
}

/** Says how a turn or an effect has ended that threw this. */
export function endingFor(error: unknown, hostErrors: readonly unknown[] = []): Field[] {
  try {
    return describe(rejections.get(error as Error) ?? error, hostErrors);
  } catch (further) {
    return further instanceof Violation
      ? describe(further, [])
      : ["threw", "an error", "an error that cannot be printed", -1];
  }
}

function describe(error: unknown, hostErrors: readonly unknown[]): Field[] {
  if (error instanceof Mismatch) {
    return [
      "mismatch",
      error.detail.slice(0, MOST_TRACE_CHARS).toWellFormed(),
      error.isNoJsonObject,
    ];
  } else if (hostErrors.includes(error)) {
    const trace = error instanceof Rejected ? "" : traceOf(error);
    return ["rethrew", "", trace, hostErrors.indexOf(error)];
  } else if (error instanceof Rejected) {
    const reason = error.message.slice(0, MOST_TRACE_CHARS).toWellFormed();
    return ["rejected", error.code ?? "", reason, toSent(error.data ?? null, "a rejection's data")];
  } else if (error instanceof Violation) {
    const ending = error instanceof OtherVersion ? "otherVersion" : "violation";
    return [ending, error.message.toWellFormed(), traceOf(error), -1];
  }
  const className = error instanceof Error ? error.constructor.name : `a ${typeof error}`;
  return ["threw", className.toWellFormed(), traceOf(error), indexOfCause(error, hostErrors)];
}

function indexOfCause(error: unknown, hostErrors: readonly unknown[]): number {
  let cause = error;
  for (let i = 0; i < MOST_CAUSES && cause instanceof Error && !hostErrors.includes(cause); i++) {
    cause = cause.cause;
  }
  return hostErrors.indexOf(cause);
}

/** The host loads the bundle as /app/objects.js, so the sources seem to lie in that folder. */
export function traceOf(error: unknown): string {
  return inspect(error)
    .slice(0, MOST_TRACE_CHARS)
    .replace(FOREIGN_FRAME, "")
    .replace(/(?<=[( ])\/app\//g, "")
    .toWellFormed();
}
