// Generated from clients/typescript by "npm run bundle" in ../web-tests.

// src/attempt.ts
var NEVER_CONNECTED = /* @__PURE__ */ new Set([
  "ECONNREFUSED",
  "ENOTFOUND",
  "EAI_AGAIN",
  "UND_ERR_CONNECT_TIMEOUT"
]);
var REFUSALS_OF_EVERY_COPY = /* @__PURE__ */ new Set([
  "rejected",
  "bad_request",
  "forbidden",
  "key_reused",
  "not_found",
  "too_large",
  "unknown_method",
  "unknown_type"
]);
var PROXY_TRACES = ["tenure-proxied", "via", "server"];
async function attempt(url, init, timeoutMs, { json, token }) {
  const controller = new AbortController();
  const request = new Request(url, {
    ...init,
    signal: null,
    redirect: "manual",
    cache: "no-store"
  });
  const abort = () => controller.abort();
  const timer = setTimeout(abort, timeoutMs);
  init.signal?.addEventListener("abort", abort);
  try {
    const failure = await authorize(request, token, controller.signal);
    if (failure) {
      return { problem: failure, retryAfterMs: 0 };
    }
    const response = await fetch(request, { signal: controller.signal });
    const body = await response.text();
    if (response.status === 200) {
      return { body };
    }
    const retryAfterMs = 1e3 * (Number(response.headers.get("retry-after")) || 0);
    const problem = problemIn(body, response.status, json);
    return { problem: mayBeCopy(response) ? forEveryCopy(problem) : problem, retryAfterMs };
  } catch (error) {
    const cause = error.cause?.code;
    const reason = controller.signal.aborted ? "no answer in time" : cause ?? String(error);
    const problem = {
      code: "unreachable",
      detail: `${new URL(url).origin}: ${reason}`,
      retryable: true,
      applied: cause !== void 0 && NEVER_CONNECTED.has(cause) ? "no" : "unknown"
    };
    return { problem, retryAfterMs: 0 };
  } finally {
    clearTimeout(timer);
    init.signal?.removeEventListener("abort", abort);
  }
}
function mayBeCopy(response) {
  const isNode = !globalThis.navigator || globalThis.navigator.userAgent?.startsWith("Node.js");
  return !isNode || PROXY_TRACES.some((name) => response.headers.has(name));
}
function forEveryCopy(problem) {
  return REFUSALS_OF_EVERY_COPY.has(problem.code) ? problem : { ...problem, applied: "unknown" };
}
async function authorize(request, token, signal) {
  try {
    const bearer = await unlessAborted(token(), signal);
    if (bearer !== void 0) {
      request.headers.set("Authorization", `Bearer ${bearer}`);
    }
  } catch (error) {
    const detail = `cannot get a token: ${error}`;
    return { code: "unauthenticated", detail, retryable: true, applied: "no" };
  }
}
function unlessAborted(promise, signal) {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort);
    promise.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}
function problemIn(body, status, json) {
  try {
    const problem = json.parse(body);
    if (typeof problem.code === "string" && ["no", "unknown"].includes(problem.applied)) {
      return { ...problem, status };
    }
  } catch {
  }
  return {
    code: "unreachable",
    detail: `status ${status} from something that is not an edge`,
    retryable: status >= 500 || status === 408 || status === 429,
    applied: "unknown",
    status
  };
}

// src/backoff.ts
var FIRST_PAUSE_MS = 50;
var LONGEST_PAUSE_MS = 2e3;
var Backoff = class {
  #ceilingMs = FIRST_PAUSE_MS;
  nextPauseMs() {
    const pauseMs = this.#ceilingMs * (0.5 + Math.random() / 2);
    this.#ceilingMs = Math.min(this.#ceilingMs * 2, LONGEST_PAUSE_MS);
    return pauseMs;
  }
};
function sleep(ms, signal) {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", wake);
  });
}

// src/errors.ts
var TenureError = class extends Error {
  constructor(problem, message) {
    super(message);
    this.problem = problem;
    this.code = problem.code;
  }
  problem;
  /** The edge's code, such as `rejected`, or one of the client's: `unreachable`, `aborted`. */
  code;
};
var RefusedError = class extends TenureError {
  name = "RefusedError";
  constructor(problem) {
    super(problem, `${problem.code}: ${problem.detail}`);
  }
};
var OutcomeUnknownError = class extends TenureError {
  constructor(problem, key) {
    super(problem, `the call may have been applied (${problem.code}: ${problem.detail})`);
    this.key = key;
  }
  key;
  name = "OutcomeUnknownError";
};

// src/keys.ts
function newKey() {
  const time = Date.now().toString(16).padStart(12, "0");
  const random = randomKey();
  const variant = (8 + (parseInt(random.charAt(3), 16) & 3)).toString(16);
  const tail = `7${random.slice(0, 3)}-${variant}${random.slice(4, 7)}-${random.slice(7, 19)}`;
  return `${time.slice(0, 8)}-${time.slice(8)}-${tail}`;
}
function randomKey() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

// src/reloads.ts
var MOST_OBJECTS = 1024;
var MOST_RELOAD_MS = 3e4;
var Reloads = class {
  #resets = /* @__PURE__ */ new Map();
  /** A subscription that had this reset has been closed. */
  expectSuccessor(path, reset) {
    this.#resets.delete(path);
    this.#resets.set(path, reset);
    if (this.#resets.size > MOST_OBJECTS) {
      this.#resets.delete(this.#resets.keys().next().value);
    }
  }
  /**
   * The generation of a new subscription's number, if that subscription is such a successor. The
   * handler that was told to reload may go back to any number, such as a snapshot's.
   */
  claim(path, handler, after) {
    const reset = this.#resets.get(path);
    if (!reset || after < reset.seq && handler !== reset.handler || performance.now() - reset.atMs > MOST_RELOAD_MS) {
      return void 0;
    }
    this.#resets.delete(path);
    return reset.generation;
  }
};

// src/caller.ts
var ABORTED = {
  code: "aborted",
  detail: "the caller stopped waiting",
  retryable: true,
  applied: "no"
};
var Caller = class {
  constructor(edges, settings) {
    this.edges = edges;
    this.settings = settings;
  }
  edges;
  settings;
  reloads = new Reloads();
  #makeKey = newKey;
  async write(path, args, options) {
    const makeKey = this.#makeKey;
    const key = options.key ?? makeKey();
    const headers = {
      "Content-Type": "application/json",
      "Idempotency-Key": key
    };
    if (options.home !== void 0) {
      headers["Tenure-Home"] = options.home;
    }
    const body = this.settings.json.stringify(args);
    const ending = await this.#send(path, { method: "POST", headers, body }, options);
    if ("value" in ending) {
      return ending.value;
    }
    const isClockWrong = options.key === void 0 && makeKey === newKey && blamesTheClock(ending.problem);
    if (isClockWrong) {
      this.#makeKey = randomKey;
    }
    if (ending.mayHaveApplied) {
      throw new OutcomeUnknownError(ending.problem, key);
    }
    if (isClockWrong) {
      return this.write(path, args, options);
    }
    throw new RefusedError(ending.problem);
  }
  /** A read has no effect, so it has no key, and its outcome is never unknown. */
  async read(path, args, options) {
    const given = Object.entries(args).map(([name, value]) => ({ name, json: this.settings.json.stringify(value) ?? "null" })).filter(({ json }) => json !== "null");
    const query = given.map(({ name, json }) => `${encodeURIComponent(name)}=${inQuery(json)}`).join("&");
    const headers = options.quorum ? { "Tenure-Read": "quorum" } : {};
    const strings = given.filter(({ json }) => isStringThatMayBeJson(json));
    if (strings.length > 0) {
      headers["Tenure-Strings"] = strings.map(({ name }) => encodeURIComponent(name)).join(",");
    }
    const ending = await this.#send(query ? `${path}?${query}` : path, { headers }, options);
    if ("value" in ending) {
      return ending.value;
    }
    throw new RefusedError(ending.problem);
  }
  async #send(path, init, options) {
    const { attemptTimeoutMs, json } = this.settings;
    const { signal } = options;
    const timeoutMs = options.timeoutMs ?? this.settings.timeoutMs;
    const deadlineMs = performance.now() + timeoutMs;
    const lastRetryMs = deadlineMs - Math.min(timeoutMs / 4, 1e3);
    const backoff = new Backoff();
    let mayHaveApplied = false;
    let hadTokenRefused = false;
    while (!signal?.aborted) {
      const edge = this.edges.current();
      const limitMs = Math.min(attemptTimeoutMs, deadlineMs - performance.now());
      const result = await attempt(edge + path, { ...init, signal }, limitMs, this.settings);
      if ("body" in result) {
        return { value: json.parse(result.body) };
      }
      const { problem, retryAfterMs } = result;
      mayHaveApplied = problem.applied === "unknown" || mayHaveApplied && problem.code !== "rejected";
      if (signal?.aborted) {
        break;
      }
      if (blamesTheEdge(problem)) {
        this.edges.failed(edge);
      }
      const pauseMs = retryAfterMs + backoff.nextPauseMs();
      const mayRetry = problem.retryable || problem.status === 401 && !hadTokenRefused;
      hadTokenRefused = problem.status === 401;
      if (!mayRetry || performance.now() + pauseMs >= lastRetryMs) {
        return { problem, mayHaveApplied };
      }
      await sleep(pauseMs, signal);
    }
    return { problem: ABORTED, mayHaveApplied };
  }
};
function inQuery(json) {
  return encodeURIComponent(json.startsWith('"') ? JSON.parse(json) : json);
}
function isStringThatMayBeJson(json) {
  return json.startsWith('"') && /^\s*([-\d"[{]|true|false|null)/.test(JSON.parse(json));
}
function blamesTheEdge(problem) {
  return problem.retryable && !["overloaded", "unauthenticated"].includes(problem.code);
}
function blamesTheClock(problem) {
  return problem.code === "key_expired";
}

// src/edges.ts
var PROBE_INTERVAL_MS = 1e4;
var PROBE_TIMEOUT_MS = 2e3;
var EdgeSelector = class {
  #urls;
  #index = 0;
  #nextProbeMs = 0;
  constructor(urls) {
    this.#urls = [urls].flat().map((url) => new URL(url).href.replace(/\/+$/, ""));
    if (this.#urls.length === 0 || !this.#urls.every((url) => /^https?:/.test(url))) {
      throw new TypeError("edges must be one or more http:// or https:// URLs");
    }
  }
  current() {
    if (this.#index > 0 && performance.now() >= this.#nextProbeMs) {
      this.#nextProbeMs = performance.now() + PROBE_INTERVAL_MS;
      this.#urls.slice(0, this.#index).forEach((url, index) => void this.#probe(url, index));
    }
    return this.#urls[this.#index];
  }
  /** Many calls may report the same failure. Only the first report moves on. */
  failed(url) {
    if (url === this.#urls[this.#index]) {
      this.#index = (this.#index + 1) % this.#urls.length;
      this.#nextProbeMs = performance.now() + PROBE_INTERVAL_MS;
    }
  }
  async #probe(url, index) {
    try {
      const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
      if ((await fetch(`${url}/readyz/edge`, { method: "HEAD", signal })).ok) {
        this.#index = Math.min(this.#index, index);
      }
    } catch {
    }
  }
};

// src/options.ts
function withDefaults(options) {
  return {
    timeoutMs: options.timeoutMs ?? 3e4,
    attemptTimeoutMs: options.attemptTimeoutMs ?? 12e3,
    heartbeatMs: options.heartbeatMs ?? 3e3,
    token: async () => typeof options.token === "function" ? options.token() : options.token,
    json: options.json ?? { parse: JSON.parse, stringify: (it) => JSON.stringify(it, unchanged) }
  };
}
function unchanged(_name, value) {
  if (value instanceof Map || value instanceof Set) {
    throw new TypeError("JSON has no Map and no Set, so pass a plain object or an array");
  }
  return typeof value === "number" && !Number.isFinite(value) ? String(value) : value;
}

// src/patience.ts
var LEAST_TICKS = 2;
var MOST_TICKS = 128;
var Patience = class {
  #ticks = LEAST_TICKS;
  /** A socket's first frame is small, so there is no reason to wait longer for that. */
  silentTicks(hasHeard) {
    return hasHeard ? this.#ticks : LEAST_TICKS;
  }
  ranOut() {
    this.#ticks = Math.min(2 * this.#ticks, MOST_TICKS);
  }
  /** A pong has come, so whatever was on its way before it has arrived. */
  caughtUp() {
    this.#ticks = LEAST_TICKS;
  }
};

// src/socket.ts
var PING = '{"t":"ping"}';
async function webSocketClass() {
  return globalThis.WebSocket ?? (await import("ws")).default;
}
function listen(socket, heartbeatMs, patience, signal, onFrame) {
  return new Promise((resolve) => {
    let silentTicks = 0;
    let hasHeard = false;
    const heartbeat = setInterval(() => {
      silentTicks++;
      if (silentTicks > patience.silentTicks(hasHeard)) {
        if (hasHeard) {
          patience.ranOut();
        }
        end();
      } else if (socket.readyState === socket.OPEN && silentTicks === 2) {
        socket.send(PING);
      }
    }, heartbeatMs);
    const end = (event) => {
      clearInterval(heartbeat);
      signal.removeEventListener("abort", end);
      socket.onmessage = socket.onclose = null;
      const abruptly = socket.terminate;
      (abruptly ?? socket.close).call(socket);
      resolve(event?.code);
    };
    socket.onmessage = (message) => {
      silentTicks = 0;
      hasHeard = true;
      if (!onFrame(message.data)) {
        end();
      }
    };
    socket.onerror = () => {
    };
    socket.onclose = end;
    signal.addEventListener("abort", end);
  });
}

// src/subscription.ts
var MAX_PRESENCE_BYTES = 1024;
var PRESENCE_RETRY_MS = 250;
var TOKEN_EXPIRED = 4401;
var MAX_TARGET_LENGTH = 64 * 1024 - "GET  HTTP/1.1".length;
var RESERVED_PARAMETERS = ["after", "generation", "presence", "access_token"];
var ResumingSubscription = class {
  closed;
  #caller;
  #path;
  #options;
  #stop = new AbortController();
  #patience = new Patience();
  #failure;
  #hadTokenRefused = false;
  #lastSeq;
  /** The history that the last number is from, if that is known. */
  #lastGeneration;
  #lastReset;
  #presenceFrame;
  #willResendPresence = false;
  /** The present socket, once its edge has said hello. */
  #live;
  constructor(caller, path, options) {
    this.#caller = caller;
    this.#path = path;
    this.#options = options;
    if (options.after !== void 0 && !(Number.isSafeInteger(options.after) && options.after >= 0)) {
      throw new RangeError("after must be the number of an event, or 0");
    }
    Object.entries(options.parameters ?? {}).flat().forEach(encodeURIComponent);
    const reserved = RESERVED_PARAMETERS.find((name) => name in (options.parameters ?? {}));
    if (reserved !== void 0) {
      throw new RangeError(`a parameter may not be named "${reserved}"`);
    }
    this.#lastSeq = options.after;
    if (options.after !== void 0) {
      this.#lastGeneration = caller.reloads.claim(path, options.onReset, options.after);
    }
    this.closed = this.#run();
  }
  setPresence(data) {
    const text = this.#caller.settings.json.stringify(data) ?? "null";
    if (!this.#options.onPresence) {
      throw new TypeError("only a subscription with an onPresence handler has a presence");
    }
    if (new TextEncoder().encode(text).length > MAX_PRESENCE_BYTES) {
      throw new RangeError(`a presence is at most ${MAX_PRESENCE_BYTES} bytes of JSON`);
    }
    this.#presenceFrame = `{"t":"presence","data":${text}}`;
    this.#sendPresence();
  }
  close() {
    if (this.#lastReset && !this.#stop.signal.aborted) {
      this.#caller.reloads.expectSuccessor(this.#path, this.#lastReset);
    }
    this.#stop.abort();
  }
  async #run() {
    const { edges, settings } = this.#caller;
    const { signal } = this.#stop;
    const Socket = await webSocketClass();
    let backoff = new Backoff();
    while (!signal.aborted) {
      let token;
      try {
        token = await unlessAborted(settings.token(), signal);
      } catch {
        await sleep(backoff.nextPauseMs(), signal);
        continue;
      }
      if (signal.aborted) {
        break;
      }
      const edge = edges.current();
      const openedMs = performance.now();
      const protocols = token === void 0 ? [] : ["tenure", `bearer.${token}`];
      const socket = new Socket(this.#urlAt(edge), protocols);
      const closeCode = await listen(
        socket,
        settings.heartbeatMs,
        this.#patience,
        signal,
        (text) => {
          try {
            return this.#receive(settings.json.parse(text), socket, edge);
          } catch (error) {
            this.#failure = { error };
            this.#stop.abort();
            return false;
          }
        }
      );
      const wasLive = this.#live !== void 0;
      this.#live = void 0;
      if (signal.aborted) {
        break;
      }
      if (closeCode !== TOKEN_EXPIRED) {
        edges.failed(edge);
      }
      if (wasLive) {
        this.#hadTokenRefused = false;
        this.#options.onConnection?.(null);
      } else {
        await this.#throwIfRefused(edge);
      }
      if (wasLive && performance.now() - openedMs > settings.heartbeatMs) {
        backoff = new Backoff();
      }
      await sleep(backoff.nextPauseMs(), signal);
    }
    if (this.#failure) {
      throw this.#failure.error;
    }
  }
  #urlAt(edge) {
    const url = new URL(edge.replace(/^http/, "ws") + this.#path);
    for (const [name, value] of Object.entries(this.#options.parameters ?? {})) {
      url.searchParams.set(name, value);
    }
    if (this.#lastSeq !== void 0) {
      url.searchParams.set("after", String(this.#lastSeq));
    }
    if (this.#lastGeneration !== void 0) {
      url.searchParams.set("generation", String(this.#lastGeneration));
    }
    if (this.#options.onPresence) {
      url.searchParams.set("presence", "true");
    }
    if (url.pathname.length + url.search.length > MAX_TARGET_LENGTH) {
      const detail = "with these parameters, the socket's URL is longer than 64 KiB";
      throw new RefusedError({ code: "too_large", detail, retryable: false, applied: "no" });
    }
    return url.href;
  }
  /** Returns false if an event is not the next. The socket is then given up, and another resumes. */
  #receive(frame, socket, edge) {
    switch (frame.t) {
      case "hello":
        this.#live = { socket, id: frame.id, generation: Number(frame.generation ?? 0) };
        if (this.#lastSeq === void 0) {
          this.#reach(frame.seq);
        }
        this.#lastGeneration ??= 0;
        if (this.#lastGeneration !== this.#live.generation) {
          socket.send(PING);
        }
        this.#sendPresence();
        this.#options.onConnection?.(edge);
        break;
      case "pong":
        this.#patience.caughtUp();
        this.#reach(this.#lastSeq);
        break;
      case "event":
        if (Number(frame.seq) !== this.#lastSeq + 1) {
          return false;
        }
        this.#reach(frame.seq);
        this.#options.onEvent?.(frame.data, Number(frame.seq));
        break;
      case "reset":
        this.#reach(frame.seq);
        if (this.#options.onReset) {
          this.#lastReset = {
            handler: this.#options.onReset,
            seq: Number(frame.seq),
            generation: this.#live.generation,
            atMs: performance.now()
          };
          this.#options.onReset(Number(frame.seq));
        } else if (this.#options.onEvent) {
          throw new Error(`events up to ${frame.seq} were missed, and there is no onReset handler`);
        }
        break;
      case "message":
        this.#options.onMessage?.(frame.data);
        break;
      case "refused":
        throw new RefusedError(frame.error);
      case "error":
        if (frame.error.retryable && !this.#willResendPresence) {
          void this.#resendPresence();
        }
        break;
      case "presence":
        this.#options.onPresence?.({ id: this.#live.id, count: frame.count, peers: frame.peers });
        break;
    }
    return true;
  }
  #reach(seq) {
    this.#lastSeq = Number(seq);
    this.#lastGeneration = this.#live?.generation;
  }
  #sendPresence() {
    const socket = this.#live?.socket;
    if (socket && socket.readyState === socket.OPEN && this.#presenceFrame !== void 0) {
      socket.send(this.#presenceFrame);
    }
  }
  async #resendPresence() {
    this.#willResendPresence = true;
    await sleep(PRESENCE_RETRY_MS, this.#stop.signal);
    this.#willResendPresence = false;
    this.#sendPresence();
  }
  /**
   * A WebSocket does not reveal why it could not be opened. So this asks the same edge over HTTP,
   * by reading a method that cannot exist. Any lasting error but `unknown_method` is the reason.
   * The probe has the same parameters, because a proxy may have refused those.
   */
  async #throwIfRefused(edge) {
    const { settings } = this.#caller;
    const init = { signal: this.#stop.signal };
    const query = String(new URLSearchParams(this.#options.parameters));
    const url = `${edge}${this.#path}/-${query && "?"}${query}`;
    const result = await attempt(url, init, settings.heartbeatMs, settings);
    const followsRefusedToken = this.#hadTokenRefused;
    this.#hadTokenRefused = "problem" in result && result.problem.status === 401;
    if ("problem" in result && !result.problem.retryable) {
      const mayRetry = this.#hadTokenRefused && !followsRefusedToken;
      if (result.problem.code !== "unknown_method" && !mayRetry) {
        throw new RefusedError(result.problem);
      }
    }
  }
};

// src/client.ts
var Tenure = class {
  #caller;
  constructor(options) {
    this.#caller = new Caller(new EdgeSelector(options.edges), withDefaults(options));
  }
  /**
   * Names an object, which exists from its first use. This sends nothing.
   *
   * `Methods` describes its methods, as in `{ add(args: { by: number }): number }`, and `Event`
   * what it emits.
   */
  object(type, name) {
    return new ObjectRef(this.#caller, `/v1/objects/${segment(type)}/${segment(name)}`);
  }
  /**
   * Asks for a name that nobody has used or could guess. You may put any text in front of it. Its
   * object lives in the region `home`, or else in the edge's, and its first write is quicker.
   */
  async newName(options = {}) {
    return (await this.#caller.write("/v1/names", {}, options)).name;
  }
};
var ObjectRef = class {
  #caller;
  #path;
  /** Use `Tenure.object`. */
  constructor(caller, path) {
    this.#caller = caller;
    this.#path = path;
  }
  /**
   * Calls a method, which is applied at most once however often it has to be retried.
   *
   * @throws {RefusedError} if the call had no effect
   * @throws {OutcomeUnknownError} if it may have had
   */
  async call(method, ...[args, options]) {
    const path = `${this.#path}/${segment(method)}`;
    return await this.#caller.write(path, args ?? {}, options ?? {});
  }
  /**
   * Calls a `@ReadOnly` method. This is cheaper than `call`, because no key has to be stored.
   *
   * @throws {RefusedError} if there is no result
   */
  async read(method, ...[args, options]) {
    const path = `${this.#path}/${segment(method)}`;
    return await this.#caller.read(path, args ?? {}, options ?? {});
  }
  /** Delivers the object's events in order, once each, whichever edges or owners fail. */
  subscribe(options) {
    return new ResumingSubscription(this.#caller, this.#path, options);
  }
};
function segment(text) {
  if (text === "." || text === "..") {
    throw new RangeError(`"${text}" cannot be part of a URL's path`);
  }
  return encodeURIComponent(text);
}
export {
  ObjectRef,
  OutcomeUnknownError,
  RefusedError,
  Tenure,
  TenureError,
  newKey
};
