import { Violation } from "./errors.js";
import type { AnyMethods, ArgumentsOf, MethodName, ResultOf } from "./types.js";
import { parseJson } from "./values/decode.js";
import { isPlainObject, toSent } from "./values/encode.js";
import { Misfit } from "./values/schema.js";
import { types } from "./worker/registry.js";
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

  /** The same object, for calls that are saved at once, and stay done even if this turn throws. */
  independently(): ObjectRef<Methods>;
}

const USUAL_TIMEOUT_MS = 5_000;

export class Reference {
  constructor(
    private readonly owner: Owner,
    readonly type: string,
    readonly name: string,
    private readonly timeoutMs = USUAL_TIMEOUT_MS,
    private readonly isIndependent = false,
  ) {}

  call(method: string, args: unknown = {}): unknown {
    const { type, name, timeoutMs, isIndependent } = this;
    const turn = turnOf(this.owner);
    const fields = this.#fieldsOf(method, args);
    const [text] = turn.ask("call", type, name, timeoutMs, isIndependent, method, fields);
    const result = text ? parseJson(text) : null;
    const schema = types.method(type, method)?.result;
    try {
      return schema === undefined ? result : types.schemas.readResult(schema, result);
    } catch (error) {
      // The callee has done its work, and code that catches this would take it for undone.
      const why = error instanceof Misfit ? error.describe("it") : "";
      throw turn.fail(new Violation(`the result of ${type}.${method} is refused: ${why}`));
    }
  }

  send(method: string, args: unknown = {}): void {
    turnOf(this.owner).tell("send", this.type, this.name, method, this.#fieldsOf(method, args));
  }

  within(timeoutMs: number): Reference {
    const { owner, type, name, isIndependent } = this;
    return new Reference(owner, type, name, Math.ceil(timeoutMs), isIndependent);
  }

  independently(): Reference {
    return new Reference(this.owner, this.type, this.name, this.timeoutMs, true);
  }

  toString(): string {
    return `${this.type}/${this.name}`;
  }

  #fieldsOf(method: string, args: unknown): string[] {
    if (!isPlainObject(args)) {
      throw new Violation("a method's arguments must be a plain object, which names them");
    }
    const mayHaveBytes = types.method(this.type, method)?.takesBytes ?? true;
    return Object.entries(args)
      .filter(([, value]) => value !== undefined)
      .flatMap(([name, value]) => [name, toSent(value, `the argument '${name}'`, mayHaveBytes)]);
  }
}
