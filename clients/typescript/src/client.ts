import { Caller } from "./caller.js";
import { EdgeSelector } from "./edges.js";
import {
  withDefaults,
  type CallOptions,
  type ClientOptions,
  type FetchOptions,
  type ReadOptions,
} from "./options.js";
import { segment } from "./paths.js";
import { ResumingSubscription, type SubscribeOptions, type Subscription } from "./subscription.js";

/** The methods of an object whose type was not described. */
type AnyMethods = Record<string, (args?: Record<string, unknown>) => any>;

/** What follows a method's name: its arguments, which may be left out if it needs none. */
type Rest<Method, Options> = Method extends (args: infer Args) => unknown
  ? {} extends Args
    ? [args?: AsJson<Args>, options?: Options]
    : [args: AsJson<Args>, options?: Options]
  : never;

type Result<Method> = Method extends (args: never) => infer Value ? AsJson<Awaited<Value>> : never;

/** JSON has one kind of number. An object's `bigint` is a `number` here, unless `json` is given. */
type AsJson<T> = T extends bigint
  ? number | bigint
  : T extends string | number | boolean | Uint8Array | { toJSON(): unknown }
    ? T
    : T extends readonly (infer Element)[]
      ? bigint extends Element
        ? number extends Element
          ? T
          : AsJson<Element>[]
        : { [Index in keyof T]: AsJson<T[Index]> }
      : T extends object
        ? { [Name in keyof T]: AsJson<T[Name]> }
        : T;

/** A class of `tenure-objects` says what it emits. */
type EventOf<Methods> = Methods extends { readonly "~event": infer Event } ? Event : any;

/** A client of one cluster. It holds no connection of its own, so there is nothing to close. */
export class Tenure {
  readonly #caller: Caller;

  constructor(options: ClientOptions) {
    this.#caller = new Caller(new EdgeSelector(options.edges), withDefaults(options));
  }

  /**
   * Names an object, which exists from its first use. This sends nothing.
   *
   * `Methods` describes its methods, as in `{ add(args: { by: number }): number }`, and `Event`
   * what it emits. If the object is written in TypeScript, its class describes both.
   */
  object<Methods = AnyMethods, Event = EventOf<Methods>>(
    type: string,
    name: string,
  ): ObjectRef<Methods, Event> {
    return new ObjectRef(this.#caller, `/v1/objects/${segment(type)}/${segment(name)}`);
  }

  /**
   * Asks for a name that nobody has used or could guess. You may put any text in front of it. Its
   * object lives in the region `home`, or else in the edge's, and its first write is quicker.
   */
  async newName(options: CallOptions = {}): Promise<string> {
    return ((await this.#caller.postWithoutEffect("/v1/names", options)) as { name: string }).name;
  }

  /**
   * Asks which history the cluster's event numbers belong to. It is 0 unless the cluster was
   * restored from a backup. Ask before you read an object's state, and subscribe with the answer.
   */
  async generation(options: ReadOptions = {}): Promise<number> {
    const answer = await this.#caller.read("/v1/generation", {}, options);
    return Number((answer as { generation: unknown }).generation);
  }
}

/** One object. Calls that are not awaited one after another may be applied in any order. */
export class ObjectRef<Methods = AnyMethods, Event = any> {
  readonly #caller: Caller;
  readonly #path: string;

  /** Use `Tenure.object`. */
  constructor(caller: Caller, path: string) {
    this.#caller = caller;
    this.#path = path;
  }

  /**
   * Calls a method, which is applied at most once however often it has to be retried.
   *
   * @throws {RefusedError} if the call had no effect
   * @throws {OutcomeUnknownError} if it may have had
   */
  async call<Name extends keyof Methods & string>(
    method: Name,
    ...[args, options]: Rest<Methods[Name], CallOptions>
  ): Promise<Result<Methods[Name]>> {
    const path = `${this.#path}/${segment(method)}`;
    return (await this.#caller.write(path, args ?? {}, options ?? {})) as Result<Methods[Name]>;
  }

  /**
   * Calls a `@ReadOnly` method. This is cheaper than `call`, because no key has to be stored.
   *
   * @throws {RefusedError} if there is no result
   */
  async read<Name extends keyof Methods & string>(
    method: Name,
    ...[args, options]: Rest<Methods[Name], ReadOptions>
  ): Promise<Result<Methods[Name]>> {
    const path = `${this.#path}/${segment(method)}`;
    return (await this.#caller.read(path, args ?? {}, options ?? {})) as Result<Methods[Name]>;
  }

  /**
   * Sends a request to the object's own HTTP handler, as in `fetch("/files/a.txt")`. It is retried
   * like a call, and takes effect at most once. Whatever the handler answers is returned.
   *
   * @throws {RefusedError} if the handler gave no answer, and the request had no effect
   * @throws {OutcomeUnknownError} if it may have had
   */
  async fetch(path: string, options: FetchOptions = {}): Promise<Response> {
    return this.#caller.fetch(this.#path.replace("/v1/objects/", "/v1/http/"), path, options);
  }

  /** Whether both name the same object, through the same client. */
  equals(other: ObjectRef<any>): boolean {
    return this.#caller === other.#caller && this.#path === other.#path;
  }

  /** Delivers the object's events in order, once each, whichever edges or owners fail. */
  subscribe(options: SubscribeOptions<Event>): Subscription {
    return new ResumingSubscription(this.#caller, this.#path, options);
  }
}
