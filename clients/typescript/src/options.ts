import { strictJson, type Json } from "./json.js";

export interface ClientOptions {
  /** The edges' base URLs, nearest first. Later ones are used while earlier ones fail. */
  edges: string | string[];
  /** How long a call may take, all retries included. The default is 30 seconds. */
  timeoutMs?: number;
  /**
   * How long to wait for one edge before trying the next. The default is 12 seconds, because a
   * healthy edge may hold a call for 10 seconds while its object fails over.
   */
  attemptTimeoutMs?: number;
  /**
   * How often a subscription checks its socket. One that was silent since the last check is pinged,
   * and is replaced if it is still silent at the next. The default is 3 seconds.
   * The socket that replaces it gets twice as long, in case a large event was on its way.
   */
  heartbeatMs?: number;
  // Gets calls past an edge that demands tokens. Off because only the application has one. Set it
  // for any such cluster. Not measured. No journal entry treats this option;
  // journal/security-at-the-edge.md has the edge's side.
  /**
   * The bearer token, if the edges demand one. A function is asked before every attempt and every
   * connection, so it should keep a token until shortly before that expires.
   */
  token?: string | (() => string | Promise<string>);
  // Can keep large integers exact. Off so that the client needs no library. Set it if your values
  // can pass 2^53. Not measured, and no journal entry treats it.
  /** Replaces the built-in JSON, for instance with one that keeps integers above 2^53 exact. */
  json?: Json;
}

interface RequestOptions {
  /** Overrides the client's `timeoutMs`. */
  timeoutMs?: number;
  /** Stops waiting. A write that was already sent then fails with an `OutcomeUnknownError`. */
  signal?: AbortSignal;
}

export interface CallOptions extends RequestOptions {
  /** The idempotency key. Give one to repeat an earlier call; by default each call gets its own. */
  key?: string;
  /** The region in which to create the object, if it is new. */
  home?: string;
}

export interface ReadOptions extends RequestOptions {
  // Makes a read right whatever the clocks do. Off because it took 37 to 87 ms, against 2 ms from
  // the lease. Use it if a hypervisor may stop all of a host's clocks. See journal/leases.md and
  // journal/bugs/suspended-owner-answers-a-stale-read.md.
  /** Confirms the read with storage, instead of trusting the owner's lease. */
  quorum?: boolean;
}

/** For a request to an object's own HTTP handler. */
export type FetchOptions = CallOptions &
  ReadOptions &
  Pick<RequestInit, "method" | "headers" | "body">;

export type Settings = Required<Omit<ClientOptions, "edges" | "token">> & {
  token(): Promise<string | undefined>;
  canRenewToken: boolean;
};

export function withDefaults(options: ClientOptions): Settings {
  return {
    timeoutMs: options.timeoutMs ?? 30_000,
    attemptTimeoutMs: options.attemptTimeoutMs ?? 12_000,
    heartbeatMs: options.heartbeatMs ?? 3_000,
    token: async () => (typeof options.token === "function" ? options.token() : options.token),
    canRenewToken: typeof options.token === "function",
    json: strictJson(options.json),
  };
}
