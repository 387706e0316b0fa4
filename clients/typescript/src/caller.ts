import { attempt, type Answer } from "./attempt.js";
import { Backoff, sleep } from "./backoff.js";
import { asBytes } from "./bytes.js";
import type { EdgeSelector } from "./edges.js";
import { OutcomeUnknownError, RefusedError, type Problem } from "./errors.js";
import { repeatableForm } from "./forms.js";
import { demandWhole } from "./json.js";
import { newKey, randomKey } from "./keys.js";
import type { CallOptions, FetchOptions, ReadOptions, Settings } from "./options.js";
import { headersInUtf8, textOf, withTextHeaders } from "./headers.js";
import { headersGuarding } from "./paths.js";
import { Reloads } from "./reloads.js";

type Ending =
  Answer | { problem: Problem; mayHaveApplied: boolean; wasEachAttemptRefused: boolean };

/**
 * A proxy or a browser may send a request twice without a trace, and show only the second answer.
 * An edge's `applied: "no"` is about the copy that it got. These refusals speak for every copy,
 * because the first three are stored under the call's key, and the limit on size is the same
 * everywhere. Any other depends on the code, the options or the map of the node that gave it.
 */
const REFUSALS_OF_EVERY_COPY = new Set(["rejected", "object_failed", "key_reused", "too_large"]);

const BYTES = "application/octet-stream";
const ACCEPT = { Accept: `application/json, ${BYTES}` };

/** In base64, more than this would not fit into a request's body. */
const MOST_BYTES_IN_JSON = 760 * 1024;

const ABORTED: Problem = {
  code: "aborted",
  detail: "the caller stopped waiting",
  retryable: true,
  applied: "no",
};

/** Turns one call into as many attempts as it takes, and says truthfully how it ended. */
export class Caller {
  readonly reloads = new Reloads();
  #makeKey = newKey;

  constructor(
    readonly edges: EdgeSelector,
    readonly settings: Settings,
  ) {}

  async write(path: string, args: object, options: CallOptions): Promise<unknown> {
    const headers: Record<string, string> = { ...ACCEPT, ...headersGuarding(path) };
    const large = Object.entries(args).find(
      ([, it]) => (asBytes(it)?.length ?? 0) > MOST_BYTES_IN_JSON,
    );
    let body;
    if (large === undefined) {
      headers["Content-Type"] = "application/json";
      body = this.settings.json.stringify(args);
    } else {
      // This throws if the arguments hide a member, which the copy below would lose.
      demandWhole(args);
      headers["Content-Type"] = BYTES;
      headers["Tenure-Body"] = encodeURIComponent(large[0]);
      // A copy, so that every attempt sends the same.
      body = asBytes(large[1])!.slice();
      path += this.#queryOf({ ...args, [large[0]]: undefined }, headers, isString);
      // With the body's name, the list counts as complete, and the host converts no argument.
      const [strings, name] = [headers["Tenure-Strings"], headers["Tenure-Body"]];
      headers["Tenure-Strings"] = strings === undefined ? name : `${strings},${name}`;
    }
    return this.#resultIn(await this.#sendOnce(path, { method: "POST", headers, body }, options));
  }

  /** Sends a request to the HTTP handler whose own paths follow `root`. */
  async fetch(root: string, target: string, options: FetchOptions): Promise<Response> {
    const url = new URL(`http://edge${root}${target}`);
    if (!url.pathname.startsWith(`${root}/`)) {
      throw new RangeError("a path starts with a slash, and may not lead out of its object");
    }
    // This turns any body into bytes, and finds its type, so that every attempt sends the same.
    const request = new Request(url, {
      method: options.method,
      headers: headersInUtf8(options.headers),
      body: options.body,
    });
    const { method } = request;
    const headers = { ...headersGuarding(url.pathname), ...quorumHeader(options) };
    const key = request.headers.get("idempotency-key");
    options = { ...options, key: options.key ?? (key === null ? undefined : textOf(key)) };
    request.headers.delete("idempotency-key");
    request.headers.forEach((value, name) => (headers[name] = value));
    const form = options.body instanceof FormData ? await repeatableForm(request) : undefined;
    if (form !== undefined) {
      headers["content-type"] = form.type;
    }
    const content = form ?? request;
    const path = url.pathname + url.search;
    const { response, body } = ["GET", "HEAD"].includes(method)
      ? answerIn(await this.#send(path, { method, headers }, options))
      : await this.#sendOnce(path, { method, headers, body: await content.arrayBuffer() }, options);
    return response.status === 0
      ? response
      : withTextHeaders(new Response(body.byteLength > 0 ? body : null, headOf(response)));
  }

  /** Sends a write under one key, so that it takes effect at most once. */
  async #sendOnce(path: string, init: RequestInit, options: CallOptions): Promise<Answer> {
    const key = options.key ?? this.#makeKey();
    const headers = { ...init.headers, "Idempotency-Key": key, ...homeHeader(options) };
    const ending = await this.#send(path, { ...init, headers }, options);
    if ("body" in ending) {
      return ending;
    }
    let { problem } = ending;
    if (options.key === undefined && blamesTheClock(ending)) {
      this.#makeKey = randomKey;
      problem = { ...problem, detail: `${problem.detail}; is this machine's clock behind?` };
    }
    throw ending.mayHaveApplied
      ? new OutcomeUnknownError(problem, key, ending.wasEachAttemptRefused)
      : new RefusedError(problem);
  }

  /** For a POST that stores nothing, and so needs no key. */
  async postWithoutEffect(path: string, options: CallOptions): Promise<unknown> {
    const init = { method: "POST", headers: homeHeader(options) };
    return this.#resultIn(answerIn(await this.#send(path, init, options)));
  }

  /** A read has no effect, so it has no key, and its outcome is never unknown. */
  async read(path: string, args: object, options: ReadOptions): Promise<unknown> {
    const headers = { ...ACCEPT, ...headersGuarding(path), ...quorumHeader(options) };
    const query = this.#queryOf(args, headers, isStringThatMayBeJson);
    return this.#resultIn(answerIn(await this.#send(path + query, { headers }, options)));
  }

  #resultIn({ response, body }: Answer): unknown {
    return response.headers.get("content-type") === BYTES
      ? new Uint8Array(body)
      : this.settings.json.parse(new TextDecoder().decode(body));
  }

  /** What follows the path for these arguments. This may add headers that belong to them. */
  #queryOf(
    args: object,
    headers: Record<string, string>,
    needsNaming: (json: string) => boolean,
  ): string {
    // This throws if the arguments are in a Map or the like, whose entries would not be seen.
    this.settings.json.stringify(args);
    const given = Object.entries(args).flatMap(([name, value]) => {
      const json = this.settings.json.stringify(value);
      return json === undefined ? [] : [{ name: encodeURIComponent(name), json }];
    });
    // A query cannot tell null from the text "null".
    const isNull = (json: string) => json === "null";
    for (const [header, isListed] of [
      ["Tenure-Strings", needsNaming],
      ["Tenure-Nulls", isNull],
    ] as const) {
      const names = given.filter(({ json }) => isListed(json)).map(({ name }) => name);
      if (names.length > 0) {
        headers[header] = names.join(",");
      }
    }
    const query = given
      .filter(({ json }) => !isNull(json))
      .map(({ name, json }) => `${name}=${inQuery(json)}`)
      .join("&");
    return query && `?${query}`;
  }

  async #send(path: string, init: RequestInit, options: CallOptions): Promise<Ending> {
    const { attemptTimeoutMs } = this.settings;
    const { signal } = options;
    const timeoutMs = options.timeoutMs ?? this.settings.timeoutMs;
    const deadlineMs = performance.now() + timeoutMs;
    // A retry with no time to be answered would only turn a refusal into an unknown outcome.
    const lastRetryMs = deadlineMs - Math.min(timeoutMs / 4, 1_000);
    const backoff = new Backoff();
    let mayHaveApplied = false;
    let wasEachAttemptRefused = true;
    let hadTokenRefused = false;
    while (!signal?.aborted) {
      const edge = this.edges.current();
      const limitMs = Math.min(attemptTimeoutMs, deadlineMs - performance.now());
      const result = await attempt(edge + path, { ...init, signal }, limitMs, this.settings);
      if ("body" in result) {
        return result;
      }
      const { problem, retryAfterMs } = result;
      // An edge's "no" covers its own attempt only. A rejection is the result that is stored
      // under the key, so it speaks for every attempt, and for the calls that they made.
      mayHaveApplied = mayAnyCopyApply(problem) || (mayHaveApplied && problem.code !== "rejected");
      wasEachAttemptRefused &&= problem.applied === "no";
      if (signal?.aborted) {
        break;
      }
      if (blamesTheEdge(problem)) {
        this.edges.failed(edge);
      }
      const pauseMs = retryAfterMs + backoff.nextPauseMs();
      // A token may have expired on its way, so a refused one is asked for once more.
      const mayRetry = problem.retryable || (problem.status === 401 && !hadTokenRefused);
      hadTokenRefused = problem.status === 401;
      if (!mayRetry || performance.now() + pauseMs >= lastRetryMs) {
        return { problem, mayHaveApplied, wasEachAttemptRefused };
      }
      await sleep(pauseMs, signal);
    }
    return { problem: ABORTED, mayHaveApplied, wasEachAttemptRefused };
  }
}

/** An edge sends a handler's 407 in a header, since `fetch` would take it for a network error. */
function headOf(response: Response): ResponseInit {
  const status = response.headers.get("tenure-status");
  return status === null ? response : { status: Number(status), headers: response.headers };
}

function homeHeader({ home }: CallOptions): Record<string, string> {
  return home === undefined ? {} : { "Tenure-Home": home };
}

function quorumHeader({ quorum }: ReadOptions): Record<string, string> {
  return quorum ? { "Tenure-Read": "quorum" } : {};
}

/** For a request that has no effect. */
function answerIn(ending: Ending): Answer {
  if ("body" in ending) {
    return ending;
  }
  throw new RefusedError(ending.problem);
}

/** A "no" without a status is the client's own, for a request that it never sent. */
function mayAnyCopyApply({ applied, status, code }: Problem): boolean {
  return applied === "unknown" || (status !== undefined && !REFUSALS_OF_EVERY_COPY.has(code));
}

/** Whatever is a string in JSON, such as a date, goes without its quotes. */
function inQuery(json: string): string {
  return encodeURIComponent(json.startsWith('"') ? JSON.parse(json) : json);
}

function isString(json: string): boolean {
  return json.startsWith('"');
}

/** Without its quotes, a host could take such a string for another kind of value. */
function isStringThatMayBeJson(json: string): boolean {
  return isString(json) && /^\s*([-\d"[{]|true|false|null)/.test(JSON.parse(json));
}

/** Overload is usually the object's, and would only follow the client to the next edge. */
function blamesTheEdge(problem: Problem): boolean {
  return problem.retryable && !["overloaded", "unauthenticated"].includes(problem.code);
}

/** A new key that no attempt can have used is out of date only if this machine's clock is wrong. */
function blamesTheClock({ problem, wasEachAttemptRefused }: Exclude<Ending, Answer>): boolean {
  return problem.code === "key_expired" && wasEachAttemptRefused;
}
