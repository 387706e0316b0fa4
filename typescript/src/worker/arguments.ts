// Makes what a method or a hook is called with from what the host has sent.

import type { Effect } from "../effects.js";
import type { Alarm, EffectResult, Failure, Undelivered } from "../hooks.js";
import type { Json } from "../types.js";
import { parseArguments, parseJson, repeatedNameIn } from "../values/decode.js";
import { isPlainObject } from "../values/encode.js";
import { Misfit, type Schema, schemasOfOther } from "../values/schema.js";
import { decodeForEffect } from "./effect-values.js";
import { types } from "./registry.js";

/** The arguments do not fit the method, which therefore does not run. */
export class Mismatch {
  constructor(
    readonly detail: string,
    readonly isNoJsonObject = false,
  ) {}
}

/** @param reading is "strict", "stored", or for a query a list of the names that are strings */
export function argumentsOf(schema: Schema, reading: string, json: string): unknown {
  const given = objectIn(json);
  const repeated = reading === "stored" ? undefined : repeatedNameIn(json);
  if (repeated !== undefined) {
    throw new Mismatch(`'${repeated}' is given twice`);
  }
  try {
    const named = reading[0] === "[" ? fromQuery(schema, given, JSON.parse(reading)) : given;
    return types.schemas.read(schema, named, reading === "stored" ? "dropIfNull" : "refuse");
  } catch (error) {
    throw error instanceof Misfit
      ? new Mismatch(error.describe("the arguments", "argument"))
      : error;
  }
}

function objectIn(json: string): Record<string, unknown> {
  let value: unknown;
  try {
    value = json === "" ? {} : parseArguments(json);
  } catch (error) {
    throw new Mismatch(`the arguments are not valid JSON: ${(error as Error).message}`, true);
  }
  if (!isPlainObject(value)) {
    throw new Mismatch("the arguments must be a JSON object", true);
  }
  return value;
}

/** In a query a string goes without quotes, and anything else is JSON inside a string. */
function fromQuery(schema: Schema, given: Record<string, unknown>, strings: string[]): unknown {
  const members = Object.entries(given).map(([name, text]) => {
    const kinds = kindsOfMember(schema, name);
    const isString = strings.includes(name)
      ? kinds.some((kind) => isText(kind) || kind.type === undefined)
      : kinds.every((kind) => isText(kind) || kind.type === "null");
    try {
      return [name, isString || typeof text !== "string" ? text : parseArguments(text)];
    } catch {
      if (kinds.some((kind) => kind.type === undefined)) {
        throw new Mismatch(`argument '${name}' must be JSON`);
      }
      return [name, text];
    }
  });
  return Object.fromEntries(members);
}

function kindsOfMember(schema: Schema, name: string): Schema[] {
  return types.schemas.variantsOf(schema).flatMap((variant) => {
    const { properties = {} } = variant;
    const member = Object.hasOwn(properties, name)
      ? properties[name]
      : schemasOfOther(variant, name)[0];
    return member ? types.schemas.variantsOf(member) : [];
  });
}

function isText(schema: Schema): boolean {
  return schema.type === "string";
}

/** How a message or an effect has ended. Its JSON parts are still text. */
interface Report {
  name: string;
  input: string;
  receiver: string;
  key: string;
  value?: string;
  failure?: { code: string; detail: string; data: string };
}

export function argumentOfHook(hook: string, json: string): unknown {
  const given = JSON.parse(json);
  switch (hook) {
    case "onAlarm":
      return { ...given.alarm, time: new Date(given.alarm.time) } satisfies Alarm;
    case "onConnect":
      return given.connection;
    case "onPresence":
      return given.change;
    case "onUndelivered":
      return undeliveredIn(given);
    default:
      return effectResultIn(given);
  }
}

function undeliveredIn(report: Report): Undelivered {
  const slash = report.receiver.indexOf("/");
  const type = report.receiver.slice(0, slash);
  let sent = parseJson(report.input);
  try {
    sent = types.schemas.readReturned(types.method(type, report.name)?.arguments ?? {}, sent);
  } catch {
    // That may be why it has come back. The hook gets the arguments as plain JSON then.
  }
  return {
    type,
    name: report.receiver.slice(slash + 1),
    method: report.name,
    arguments: sent as Record<string, unknown>,
    failure: failureIn(report),
  };
}

function effectResultIn(report: Report): EffectResult {
  const result: EffectResult = {
    key: report.key,
    name: report.name,
    input: decodeForEffect(report.name, "input", report.input),
    of: <I, V>(effect: Effect<I, V>) =>
      effect.name === report.name ? (result as EffectResult<I, V>) : undefined,
    ...(report.failure
      ? { failure: failureIn(report) }
      : { value: decodeForEffect(report.name, "result", report.value!) }),
  };
  return result;
}

function failureIn({ failure }: Report): Failure {
  return { ...failure!, data: parseJson(failure!.data) as Json };
}
