import type { Effect } from "./effects.js";
import type { Json } from "./types.js";

/** An alarm whose time has come. */
export interface Alarm {
  readonly name: string;
  /** The time for which it was set. */
  readonly time: Date;
  /** 1 at first, and one more after each turn for this alarm that failed. */
  readonly attempt: number;
}

/** Who made the present call, according to a token that the edge has verified. */
export interface Caller {
  /** The token's `sub` claim. */
  readonly subject: string;
  readonly claims: Readonly<Record<string, Json | undefined>>;
}

/** A socket that asks to join an object. */
export interface Connection {
  /** Its id, which lasts as long as it does. */
  readonly socket: string;
  /** Those in the query of its URL, except the ones that Tenure itself reads. */
  readonly parameters: Readonly<Record<string, string | undefined>>;
  /** It carries the object's own protocol. See `onText`. */
  readonly isRaw: boolean;
  /** Its token may only read this object. */
  readonly isReadOnly: boolean;
  /** The IP address from which the edge got it. Behind a proxy, that is the proxy's. */
  readonly address: string;
  /** What follows the object's name in its URL, as it was sent. It starts with a slash. */
  readonly path: string;
  /** By their names in lower case, without cookies and without Tenure's own token. */
  readonly headers: Readonly<Record<string, string | undefined>>;
  /** Those that the client offers, in its order. */
  readonly subprotocols: readonly string[];
}

/** What a client is about to do. */
export interface ClientCall {
  /** It is "onRequest" for an HTTP request, and "onConnect" for a socket that is opening. */
  readonly method: string;
  /**
   * It is a `@readOnly` method, a `GET` for the HTTP handler, or a socket whose calls will each come
   * to `onClientCall` by themselves. For a raw socket it is false.
   */
  readonly isReadOnly: boolean;
}

/** A change in which sockets are open on an object. */
export interface Presence {
  /** The object has just been activated. Forget all sockets: the open ones will join again. */
  readonly first: boolean;
  readonly joined: readonly string[];
  readonly left: readonly string[];
  /** How many have joined and not left, this change included. */
  readonly count: number;
}

/** Why a message or an effect did not succeed. */
export interface Failure {
  /**
   * The code of a `Rejected`, or `rejected` if it had none. Otherwise it is `object_failed`,
   * `bad_request`, `unknown_type`, `unknown_method`, `effect_failed`, `cancelled` or `timeout`.
   */
  readonly code: string;
  readonly detail: string;
  /** That of a `Rejected`, or null. */
  readonly data: Json;
}

/** A message that its receiver has not applied, and never will. */
export interface Undelivered {
  /** The receiver's type, as clients name it. */
  readonly type: string;
  /** The receiver's name. */
  readonly name: string;
  readonly method: string;
  readonly arguments: Readonly<Record<string, unknown>>;
  readonly failure: Failure;
}

/** How an effect ended. It has either a value or a failure. */
export type EffectResult<Input = unknown, Value = unknown> = {
  /** What `startEffect` returned. */
  readonly key: string;
  /** The name that was given to `effect`. */
  readonly name: string;
  readonly input: Input;
  /** This same result with that effect's types, or undefined if it is another effect's. */
  of<I, V>(effect: Effect<I, V>): EffectResult<I, V> | undefined;
} & (
  | { readonly value: Value; readonly failure?: undefined }
  | { readonly value?: undefined; readonly failure: Failure }
);
