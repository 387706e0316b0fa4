import type { AnyMethods, ArgumentsOf, MethodName, ResultOf } from "./types.js";
import { parseJson } from "./values/decode.js";
import { describePath, isPlainObject, toSent } from "./values/encode.js";
import { Misfit, type Schema } from "./values/schema.js";
import { types } from "./worker/registry.js";
import { refusal } from "./worker/running.js";
import { type Owner, turnOf } from "./worker/turn.js";

/** Another object, as seen from within a turn. It may be written in TypeScript or in Java. */
export interface ObjectRef<Methods = AnyMethods> {
  /** The type as clients name it, such as `todo-list`. */
  readonly type: string;
  readonly name: string;

  /**
   * Calls a method, and returns its result. There is nothing to await. What the callee does is saved
   * together with this turn, or not at all. A method that writes locks its object until then.
   *
   * @throws {Rejected} if the callee does
   * @throws {CallFailed} if there is no result for another reason
   */
  call<Name extends MethodName<Methods>>(
    method: Name,
    ...args: ArgumentsOf<Methods[Name]>
  ): ResultOf<Methods[Name]>;

  /**
   * Leaves a message, which is saved with this turn. It is applied exactly once, after this object's
   * earlier messages to the same receiver. If that refuses it, `onUndelivered` hears of it.
   */
  send<Name extends MethodName<Methods>>(method: Name, ...args: ArgumentsOf<Methods[Name]>): void;

  /** The same object, for calls that wait so many milliseconds instead of 5,000. */
  within(timeoutMs: number): ObjectRef<Methods>;

  /**
   * The same object, for calls that are saved at once, and stay done even if this turn throws.
   *
   * If the turn is retried, a call with the same callee, method and name is applied once, and gets
   * its first answer whatever its arguments are. A second such call in one turn fails that turn.
   * Without a name the arguments tell calls apart, so the turn must not have read `now()`.
   */
  independently(...callName: [] | [name: string]): ObjectRef<Methods>;
}

const USUAL_TIMEOUT_MS = 5_000;
const BYTES: Schema = { type: "string", format: "byte" };

export class Reference {
  constructor(
    private readonly owner: Owner,
    readonly type: string,
    readonly name: string,
    private readonly timeoutMs = USUAL_TIMEOUT_MS,
    private readonly isIndependent = false,
    private readonly callName = "",
  ) {}

  call(method: string, args: unknown = {}): unknown {
    const { type, name, timeoutMs, isIndependent } = this;
    const turn = turnOf(this.owner);
    const { fields, fit } = this.#encode(method, args);
    const [text, isBytes] = turn.ask(
      "call",
      type,
      name,
      timeoutMs,
      isIndependent,
      method,
      fields,
      fit,
      ...(this.callName ? [this.callName] : []),
    );
    const result = text ? parseJson(text) : null;
    const declared = types.method(type, method)?.result;
    const schema = isBytes && takesAnything(declared) ? BYTES : declared;
    try {
      return schema === undefined ? result : types.schemas.readResult(schema, result);
    } catch (error) {
      // The callee has done its work, and code that catches this would take it for undone.
      const why = error instanceof Misfit ? error.describe("it") : "";
      throw refusal(`the result of ${type}.${method} is refused: ${why}`);
    }
  }

  send(method: string, args: unknown = {}): void {
    const turn = turnOf(this.owner);
    const { fields, fit } = this.#encode(method, args);
    turn.tell("send", this.type, this.name, method, fields, fit);
  }

  within(timeoutMs: number): Reference {
    const { owner, type, name, isIndependent, callName } = this;
    return new Reference(owner, type, name, Math.ceil(timeoutMs), isIndependent, callName);
  }

  independently(...given: unknown[]): Reference {
    // A name that turns out undefined must not quietly make the arguments part of the key.
    const [callName = ""] = given;
    if (typeof callName !== "string" || (given.length > 0 && callName === "")) {
      throw refusal("the name of an independent call must be a string that is not empty");
    }
    return new Reference(this.owner, this.type, this.name, this.timeoutMs, true, callName);
  }

  toString(): string {
    return `${this.type}/${this.name}`;
  }

  /** Arguments that fit this project's method can be refused only by another version of it. */
  #encode(method: string, args: unknown): { fields: string[]; fit: boolean } {
    if (!isPlainObject(args)) {
      throw refusal("a method's arguments must be a plain object, which names them");
    }
    const callee = types.method(this.type, method);
    const members = Object.entries(args)
      .filter(([, value]) => value !== undefined)
      .map(
        ([name, value]) =>
          [name, toSent(value, `the argument '${name}'`, callee?.takesBytes ?? true)] as const,
      );
    const arriving = callee && asRead(callee.arguments, members);
    const changed = arriving && callee?.takesBytes ? pathOfChangedBytes(args, arriving) : undefined;
    if (changed) {
      throw refusal(
        `the argument ${describePath(changed)} would arrive as a string, since it is not declared as a Uint8Array`,
      );
    }
    const isMarked = arriving !== undefined && callee?.hasOptionalDefaults;
    const sent = isMarked ? withAbsentMarked(callee.arguments, members) : members;
    return { fields: sent.flat(), fit: arriving !== undefined };
  }
}

function takesAnything(schema: Schema = {}): boolean {
  return Object.keys(schema).length === 0;
}

/** The arguments' names, each with its JSON. */
type Members = (readonly [string, string])[];

function parsed(members: Members): Record<string, unknown> {
  return Object.fromEntries(members.map(([name, json]) => [name, parseJson(json)]));
}

function withAbsentMarked(schema: Schema, members: Members): Members {
  const sent = parsed(members);
  types.schemas.markAbsentMembers(schema, sent);
  return Object.entries(sent).map(([name, value]) => [name, toSent(value, "an argument")]);
}

/** What the method would be called with, unless it would refuse these names and their JSON. */
function asRead(schema: Schema, members: Members): unknown {
  const sent = parsed(members);
  try {
    return types.schemas.read(schema, sent, "dropIfNull");
  } catch {
    return undefined;
  }
}

function pathOfChangedBytes(sent: unknown, arriving: unknown): string[] | undefined {
  if (sent instanceof Uint8Array) {
    return arriving instanceof Uint8Array ? undefined : [];
  }
  for (const [name, part] of typeof sent === "object" && sent ? Object.entries(sent) : []) {
    const path = pathOfChangedBytes(part, (arriving as Record<string, unknown>)[name]);
    if (path) {
      return [name, ...path];
    }
  }
  return undefined;
}
