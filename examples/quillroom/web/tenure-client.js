// Generated from clients/typescript by "npm run bundle" in ../web-tests.
var __require = /* @__PURE__ */ ((x) => typeof require !== "undefined" ? require : typeof Proxy !== "undefined" ? new Proxy(x, {
  get: (a, b) => (typeof require !== "undefined" ? require : a)[b]
}) : x)(function(x) {
  if (typeof require !== "undefined") return require.apply(this, arguments);
  throw Error('Dynamic require of "' + x + '" is not supported');
});

// src/bytes.ts
var CHUNK_BYTES = 16384;
var LINE_FEED = 10;
function fromBase64(text) {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let i = 0; i < bytes.length; i++) {
    bytes[i] = binary.charCodeAt(i);
  }
  return bytes;
}
function toBase64(bytes) {
  let binary = "";
  for (let i = 0; i < bytes.length; i += CHUNK_BYTES) {
    binary += Reflect.apply(String.fromCharCode, null, bytes.subarray(i, i + CHUNK_BYTES));
  }
  return btoa(binary);
}
function asBytes(value) {
  if (typeof value !== "object") {
    return void 0;
  }
  const kind = Object.prototype.toString.call(value);
  if (ArrayBuffer.isView(value) && /8|DataView/.test(kind)) {
    return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  }
  return kind.endsWith("ArrayBuffer]") ? new Uint8Array(value) : void 0;
}
function parseFrame(message, json) {
  if (typeof message === "string") {
    return json.parse(message);
  }
  const bytes = new Uint8Array(message);
  const end = bytes.indexOf(LINE_FEED);
  const head = json.parse(new TextDecoder().decode(bytes.subarray(0, end)));
  return { ...head, data: bytes.slice(end + 1) };
}

// src/attempt.ts
var NEVER_CONNECTED = /* @__PURE__ */ new Set([
  "ECONNREFUSED",
  "ENOTFOUND",
  "EAI_AGAIN",
  "UND_ERR_CONNECT_TIMEOUT"
]);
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
    const body = await response.arrayBuffer();
    const isRedirect = response.type === "opaqueredirect" && url.includes("/v1/http/");
    if (isResult(response) || response.headers.has("tenure-handled") || isRedirect) {
      return { response, body };
    }
    const retryAfterMs = 1e3 * (Number(response.headers.get("retry-after")) || 0);
    return {
      problem: problemIn(new TextDecoder().decode(body), response.status, json),
      retryAfterMs
    };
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
function isResult({ status, headers }) {
  return status === 200 && !headers.get("content-type")?.startsWith("text/");
}
async function authorize(request, token, signal) {
  try {
    const bearer = await unlessAborted(token(), signal);
    if (bearer !== void 0) {
      request.headers.set("Authorization", `Bearer ${bearer}`);
    }
  } catch (error) {
    return tokenProblem(error);
  }
}
function tokenProblem(error) {
  const detail = `cannot get a token: ${error}`;
  return { code: "unauthenticated", detail, retryable: true, applied: "no" };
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
    retryable: status >= 500 || status === 200 || status === 408 || status === 429,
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
  constructor(problem, key, wasEachAttemptRefused = false) {
    const cause = `${problem.code}: ${problem.detail}`;
    super(
      problem,
      wasEachAttemptRefused ? `${cause} (the call may have been applied only if a proxy or the browser sent it twice)` : `the call may have been applied (${cause})`
    );
    this.key = key;
  }
  key;
  name = "OutcomeUnknownError";
};

// src/forms.ts
async function repeatableForm(request) {
  const bytes = await request.arrayBuffer();
  const type = request.headers.get("content-type") ?? "";
  const drawn = /^multipart\/form-data; ?boundary=(.+)$/.exec(type)?.[1];
  if (drawn === void 0) {
    return new Blob([bytes], { type });
  }
  const text = new TextDecoder("latin1").decode(bytes);
  const boundary = boundaryNotIn(text);
  const parts = [];
  let from = 0;
  for (const { length } of text.split(drawn)) {
    parts.push(boundary, bytes.slice(from, from + length));
    from += length + drawn.length;
  }
  return new Blob(parts.slice(1), { type: `multipart/form-data; boundary=${boundary}` });
}
function boundaryNotIn(text) {
  const taken = new Set(text.match(/tenure-\d+-form/g));
  let number = 0;
  while (taken.has(`tenure-${number}-form`)) {
    number++;
  }
  return `tenure-${number}-form`;
}

// src/numbers.ts
var MARK = `#${crypto.getRandomValues(new Uint32Array(4)).join("#")}#`;
var MARKED = new RegExp(`"${MARK}(-?\\d+)"`, "g");
var ESCAPE_QUOTE_OR_NUMBER = /\\.|"|-?\d[\d.eE+-]*/g;
function parseExactly(text) {
  if (!/\d{16}/.test(text)) {
    return JSON.parse(text);
  }
  let isInString = false;
  const marked2 = text.replace(ESCAPE_QUOTE_OR_NUMBER, (token) => {
    isInString = isInString !== (token === '"');
    return isInString || !needsBigInt(token) ? token : `"${MARK}${token}"`;
  });
  return JSON.parse(
    marked2,
    (_, value) => typeof value === "string" && value.startsWith(MARK) ? BigInt(value.slice(MARK.length)) : value
  );
}
function needsBigInt(token) {
  const value = Number(token);
  return /^-?\d{16,}$/.test(token) && (String(value) !== token || BigInt(value) !== BigInt(token));
}
function marked(value) {
  return MARK + value;
}
function withoutMarks(json) {
  return json?.replace(MARKED, "$1");
}

// src/json.ts
function strictJson(library) {
  if (library === void 0) {
    return {
      parse: parseExactly,
      stringify: (value) => withoutMarks(JSON.stringify(value, keepWhole))
    };
  }
  return {
    parse: (text) => library.parse(text),
    stringify(given) {
      const value = withBase64(given);
      checkFor(library, value);
      return library.stringify(value);
    }
  };
}
function withBase64(value) {
  const bytes = asBytes(value);
  if (bytes !== void 0) {
    return toBase64(bytes);
  }
  if (Array.isArray(value)) {
    demandWhole(value);
    return value.map(withBase64);
  }
  return value && Object.getPrototypeOf(value) === Object.prototype ? Object.fromEntries(Object.entries(value).map(([name, it]) => [name, withBase64(it)])) : value;
}
var PRIVATE_FIELD = [
  /\.#[\w$]+(?![\w$(])/,
  /[{;}\n][ \t]*#[a-z_$][\w$]*\s*[=;}]/i,
  // What tsc, esbuild and Babel make of one before ES2022.
  /\b(_[\w$]+\.set|__privateGet|_classPrivateFieldInitSpec)\(this,/,
  /\b__privateAdd\(this, [\w$]+,/,
  // The same, once a minifier has shortened the names.
  /[^\w$.][\w$]{1,2}(\.set\(this,|\(this,[\w$]{1,2},)/
];
function demandWhole(value) {
  const loss = lossInObject(value);
  if (loss !== void 0) {
    throw refusal("", loss);
  }
}
function keepWhole(name, value) {
  if (typeof value === "bigint" || Object.is(value, -0)) {
    return marked(typeof value === "bigint" ? value : "-0");
  }
  if (typeof value === "number") {
    if (Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) < 1e21) {
      return marked(BigInt(value));
    }
    return Number.isFinite(value) ? value : String(value);
  }
  const bytes = asBytes(this[name]) ?? asBytes(value);
  if (bytes !== void 0) {
    return toBase64(bytes);
  }
  const loss = lossIn(this, name, value);
  if (loss !== void 0) {
    throw refusal(name, loss);
  }
  return value;
}
function checkFor(library, root) {
  JSON.stringify(root, function(name, value) {
    const loss = lossIn(this, name, value);
    if (loss === void 0) {
      return typeof value === "bigint" ? null : value;
    }
    if (library.stringify(this[name]) === JSON.stringify(this[name])) {
      throw refusal(name, loss);
    }
    return null;
  });
}
function refusal(name, loss) {
  return new TypeError(`JSON cannot carry ${name ? `"${name}"` : "this value"}: it is ${loss}`);
}
function lossIn(holder, name, value) {
  switch (typeof value) {
    case "function":
    case "symbol":
      return `a ${typeof value}`;
    case "number":
      return Number.isFinite(value) ? void 0 : String(value);
    case "undefined":
      return Array.isArray(holder) ? "undefined, in an array; use null" : void 0;
    case "object":
      if (value === null) {
        return kindOf(holder[name]) === "Date" ? "an invalid Date" : void 0;
      }
      return lossInObject(value);
    default:
      return void 0;
  }
}
function lossInObject(value) {
  if (Array.isArray(value)) {
    return Object.keys(value).length > value.length ? "an array with a named member" : void 0;
  }
  const prototype = Object.getPrototypeOf(value);
  if (prototype === null || prototype === Object.prototype) {
    return void 0;
  }
  const kind = kindOf(value);
  if (kind === "String" || kind === "Boolean" || kind === "Number" && isFinite(Number(value))) {
    return void 0;
  }
  if (ArrayBuffer.isView(value) || /^((Shared)?ArrayBuffer|Blob|File)$/.test(kind)) {
    return `binary (${kind}); pass its bytes as a Uint8Array, which a byte[] takes`;
  }
  if (kind !== "Object" || hidesData(value, prototype)) {
    const className = value.constructor?.name || kind;
    return `of the class ${className}; pass a plain object or an array, or give it a toJSON method`;
  }
  return void 0;
}
function kindOf(value) {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}
function hidesData(instance, prototype) {
  const parent = Object.getPrototypeOf(prototype);
  if (parent === null) {
    return false;
  }
  const source = String(prototype.constructor);
  const mayCallPrivateMethod = source.includes(".#");
  const members = Object.values(Object.getOwnPropertyDescriptors(prototype));
  return members.some(({ enumerable, value }) => enumerable && typeof value !== "function") || PRIVATE_FIELD.some((trace) => trace.test(source)) || !mayCallPrivateMethod && members.some(({ get }) => get !== void 0 && needsMoreThanMembers(instance, get)) || Reflect.ownKeys(prototype).length > 1 && Object.keys(instance).length === 0 || hidesData(instance, parent);
}
function needsMoreThanMembers(instance, get) {
  const hasValue = (target) => {
    try {
      return get.call(target) !== void 0;
    } catch {
      return false;
    }
  };
  const copy = Object.setPrototypeOf({ ...instance }, Object.getPrototypeOf(instance));
  return hasValue(instance) && !hasValue(copy);
}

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

// src/headers.ts
function headersInUtf8(given) {
  const pairs = given && Symbol.iterator in given ? given : Object.entries(given ?? {});
  return Array.from(pairs, ([name, value]) => [String(name), bytesOf(String(value))]);
}
function withTextHeaders(response) {
  const { headers } = response;
  const get = headers.get.bind(headers);
  const clone = response.clone.bind(response);
  headers.get = (name) => {
    const bytes = get(name);
    return bytes && textOf(bytes);
  };
  return Object.defineProperty(response, "clone", { value: () => withTextHeaders(clone()) });
}
function bytesOf(text) {
  return Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join("");
}
function textOf(bytes) {
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  const text = decoder.decode(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)));
  return bytesOf(text) === bytes ? text : bytes;
}

// src/paths.ts
var PLAIN_PATH = /^(\/[\w~-]+)+$/;
function segment(text) {
  if (text === "." || text === "..") {
    throw new RangeError(`"${text}" cannot be part of a URL's path`);
  }
  return encodeURIComponent(text);
}
function headersGuarding(path) {
  return PLAIN_PATH.test(path) ? {} : { "Tenure-Path": path };
}
function subprotocolsGuarding(path) {
  const escaped = encodeURIComponent(path).replaceAll("(", "%28").replaceAll(")", "%29");
  return PLAIN_PATH.test(path) ? [] : [`path.${escaped}`];
}

// src/reloads.ts
var MOST_OBJECTS = 1024;
var RELOAD_INTERVAL_MS = 1e3;
var Reloads = class {
  #byPath = /* @__PURE__ */ new Map();
  /** A subscription has been closed after this handler was given a reset. */
  expectSuccessor(path, handler, generation, lastSeq) {
    const generations = this.#byPath.get(path)?.generations ?? /* @__PURE__ */ new WeakMap();
    generations.set(handler, generation);
    this.#byPath.delete(path);
    this.#byPath.set(path, { generations, lastSeq, lastMs: performance.now() });
    if (this.#byPath.size > MOST_OBJECTS) {
      this.#byPath.delete(this.#byPath.keys().next().value);
    }
  }
  /** The generation of a new subscription's number, if that subscription is such a successor. */
  claim(path, handler) {
    const generations = this.#byPath.get(path)?.generations;
    const generation = generations?.get(handler);
    generations?.delete(handler);
    return generation;
  }
  /**
   * How long a subscription waits before it connects. A program is reset each time if it comes back
   * with a number from before the reset, or of unknown generation, and it must not spin.
   */
  pauseMs(path, after, generation) {
    const { lastSeq = 0, lastMs = -Infinity } = this.#byPath.get(path) ?? {};
    if (after >= lastSeq && (after === 0 || generation !== void 0)) {
      return 0;
    }
    return Math.max(0, lastMs + RELOAD_INTERVAL_MS - performance.now());
  }
};

// src/caller.ts
var REFUSALS_OF_EVERY_COPY = /* @__PURE__ */ new Set(["rejected", "object_failed", "key_reused", "too_large"]);
var BYTES = "application/octet-stream";
var ACCEPT = { Accept: `application/json, ${BYTES}` };
var MOST_BYTES_IN_JSON = 760 * 1024;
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
    const headers = { ...ACCEPT, ...headersGuarding(path) };
    const large = Object.entries(args).find(
      ([, it]) => (asBytes(it)?.length ?? 0) > MOST_BYTES_IN_JSON
    );
    let body;
    if (large === void 0) {
      headers["Content-Type"] = "application/json";
      body = this.settings.json.stringify(args);
    } else {
      demandWhole(args);
      headers["Content-Type"] = BYTES;
      headers["Tenure-Body"] = encodeURIComponent(large[0]);
      body = asBytes(large[1]).slice();
      path += this.#queryOf({ ...args, [large[0]]: void 0 }, headers, isString);
      const [strings, name] = [headers["Tenure-Strings"], headers["Tenure-Body"]];
      headers["Tenure-Strings"] = strings === void 0 ? name : `${strings},${name}`;
    }
    return this.#resultIn(await this.#sendOnce(path, { method: "POST", headers, body }, options));
  }
  /** Sends a request to the HTTP handler whose own paths follow `root`. */
  async fetch(root, target, options) {
    const url = new URL(`http://edge${root}${target}`);
    if (!url.pathname.startsWith(`${root}/`)) {
      throw new RangeError("a path starts with a slash, and may not lead out of its object");
    }
    const request = new Request(url, {
      method: options.method,
      headers: headersInUtf8(options.headers),
      body: options.body
    });
    const { method } = request;
    const headers = { ...headersGuarding(url.pathname), ...quorumHeader(options) };
    const key = request.headers.get("idempotency-key");
    options = { ...options, key: options.key ?? (key === null ? void 0 : textOf(key)) };
    request.headers.delete("idempotency-key");
    request.headers.forEach((value, name) => headers[name] = value);
    const form = options.body instanceof FormData ? await repeatableForm(request) : void 0;
    if (form !== void 0) {
      headers["content-type"] = form.type;
    }
    const content = form ?? request;
    const path = url.pathname + url.search;
    const { response, body } = ["GET", "HEAD"].includes(method) ? answerIn(await this.#send(path, { method, headers }, options)) : await this.#sendOnce(path, { method, headers, body: await content.arrayBuffer() }, options);
    return response.status === 0 ? response : withTextHeaders(new Response(body.byteLength > 0 ? body : null, headOf(response)));
  }
  /** Sends a write under one key, so that it takes effect at most once. */
  async #sendOnce(path, init, options) {
    const key = options.key ?? this.#makeKey();
    const headers = { ...init.headers, "Idempotency-Key": key, ...homeHeader(options) };
    const ending = await this.#send(path, { ...init, headers }, options);
    if ("body" in ending) {
      return ending;
    }
    let { problem } = ending;
    if (options.key === void 0 && blamesTheClock(ending)) {
      this.#makeKey = randomKey;
      problem = { ...problem, detail: `${problem.detail}; is this machine's clock behind?` };
    }
    throw ending.mayHaveApplied ? new OutcomeUnknownError(problem, key, ending.wasEachAttemptRefused) : new RefusedError(problem);
  }
  /** For a POST that stores nothing, and so needs no key. */
  async postWithoutEffect(path, options) {
    const init = { method: "POST", headers: homeHeader(options) };
    return this.#resultIn(answerIn(await this.#send(path, init, options)));
  }
  /** A read has no effect, so it has no key, and its outcome is never unknown. */
  async read(path, args, options) {
    const headers = { ...ACCEPT, ...headersGuarding(path), ...quorumHeader(options) };
    const query = this.#queryOf(args, headers, isStringThatMayBeJson);
    return this.#resultIn(answerIn(await this.#send(path + query, { headers }, options)));
  }
  #resultIn({ response, body }) {
    return response.headers.get("content-type") === BYTES ? new Uint8Array(body) : this.settings.json.parse(new TextDecoder().decode(body));
  }
  /** What follows the path for these arguments. This may add headers that belong to them. */
  #queryOf(args, headers, needsNaming) {
    this.settings.json.stringify(args);
    const given = Object.entries(args).flatMap(([name, value]) => {
      const json = this.settings.json.stringify(value);
      return json === void 0 ? [] : [{ name: encodeURIComponent(name), json }];
    });
    const isNull = (json) => json === "null";
    for (const [header, isListed] of [
      ["Tenure-Strings", needsNaming],
      ["Tenure-Nulls", isNull]
    ]) {
      const names = given.filter(({ json }) => isListed(json)).map(({ name }) => name);
      if (names.length > 0) {
        headers[header] = names.join(",");
      }
    }
    const query = given.filter(({ json }) => !isNull(json)).map(({ name, json }) => `${name}=${inQuery(json)}`).join("&");
    return query && `?${query}`;
  }
  async #send(path, init, options) {
    const { attemptTimeoutMs } = this.settings;
    const { signal } = options;
    const timeoutMs = options.timeoutMs ?? this.settings.timeoutMs;
    const deadlineMs = performance.now() + timeoutMs;
    const lastRetryMs = deadlineMs - Math.min(timeoutMs / 4, 1e3);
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
      mayHaveApplied = mayAnyCopyApply(problem) || mayHaveApplied && problem.code !== "rejected";
      wasEachAttemptRefused &&= problem.applied === "no";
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
        return { problem, mayHaveApplied, wasEachAttemptRefused };
      }
      await sleep(pauseMs, signal);
    }
    return { problem: ABORTED, mayHaveApplied, wasEachAttemptRefused };
  }
};
function headOf(response) {
  const status = response.headers.get("tenure-status");
  return status === null ? response : { status: Number(status), headers: response.headers };
}
function homeHeader({ home }) {
  return home === void 0 ? {} : { "Tenure-Home": home };
}
function quorumHeader({ quorum }) {
  return quorum ? { "Tenure-Read": "quorum" } : {};
}
function answerIn(ending) {
  if ("body" in ending) {
    return ending;
  }
  throw new RefusedError(ending.problem);
}
function mayAnyCopyApply({ applied, status, code }) {
  return applied === "unknown" || status !== void 0 && !REFUSALS_OF_EVERY_COPY.has(code);
}
function inQuery(json) {
  return encodeURIComponent(json.startsWith('"') ? JSON.parse(json) : json);
}
function isString(json) {
  return json.startsWith('"');
}
function isStringThatMayBeJson(json) {
  return isString(json) && /^\s*([-\d"[{]|true|false|null)/.test(JSON.parse(json));
}
function blamesTheEdge(problem) {
  return problem.retryable && !["overloaded", "unauthenticated"].includes(problem.code);
}
function blamesTheClock({ problem, wasEachAttemptRefused }) {
  return problem.code === "key_expired" && wasEachAttemptRefused;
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
    canRenewToken: typeof options.token === "function",
    json: strictJson(options.json)
  };
}

// src/socket.ts
var PING = '{"t":"ping"}';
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
      socket.onerror = () => {
      };
      hangUp(socket);
      resolve(event?.code);
    };
    socket.binaryType = "arraybuffer";
    socket.onmessage = (message) => {
      silentTicks = 0;
      hasHeard = true;
      if (!onFrame(message.data)) {
        end();
      }
    };
    socket.onerror = end;
    socket.onclose = end;
    signal.addEventListener("abort", end);
  });
}
async function opens(socket, timeoutMs, signal) {
  const settled = new AbortController();
  const settle = () => settled.abort();
  let hasOpened = false;
  socket.onopen = () => {
    hasOpened = true;
    settle();
  };
  socket.onerror = socket.onclose = settle;
  signal.addEventListener("abort", settle);
  await sleep(timeoutMs, settled.signal);
  signal.removeEventListener("abort", settle);
  hangUp(socket);
  return hasOpened;
}
function hangUp(socket) {
  const abruptly = socket.terminate;
  (abruptly ?? socket.close).call(socket);
}

// src/websocket.ts
var loading;
async function webSocketClass() {
  return globalThis.WebSocket ?? (loading ??= loadWs());
}
async function loadWs() {
  const globals = globalThis;
  const needsRequire = typeof __require === "function" && globals.require === void 0;
  if (needsRequire) {
    globals.require = requireBuiltIn;
  }
  try {
    return (await import("ws")).default;
  } finally {
    if (needsRequire) {
      delete globals.require;
    }
  }
}
function requireBuiltIn(name) {
  const module = globalThis.process?.getBuiltinModule?.(name);
  if (module === void 0) {
    throw new Error(`ws needs "${name}"; use Node 20.16 or later, or leave ws out of the bundle`);
  }
  return module;
}

// src/diagnosis.ts
var SOCKET_CHECK = "/healthz/socket";
var HEARTBEATS_WITHOUT_SOCKETS = 3;
var hadGoodToken = /* @__PURE__ */ new WeakSet();
var Diagnosis = class {
  #settings;
  #path;
  #query;
  #signal;
  /** By edge, since when it has answered requests while no socket got through to it. */
  #blockedSinceMs = /* @__PURE__ */ new Map();
  #hasConnected = false;
  #hadTokenRefused = false;
  constructor(settings, path, query, signal) {
    this.#settings = settings;
    this.#path = path;
    this.#query = query;
    this.#signal = signal;
  }
  connected() {
    hadGoodToken.add(this.#settings);
    this.#hasConnected = true;
    this.#hadTokenRefused = false;
  }
  /**
   * Says why a socket with this token did not open. It asks the same edge over HTTP, by reading a
   * method that cannot exist, so any error but `unknown_method` is the reason. The request has the
   * socket's parameters, because a proxy may have refused those.
   *
   * @throws {RefusedError} if the reason will last
   */
  async explain(edge, token) {
    const probe = `${this.#path}/-`;
    const url = `${edge}${probe}${this.#query && "?"}${this.#query}`;
    const problem = await this.#problemAt(url, headersGuarding(probe));
    const followsRefusedToken = this.#hadTokenRefused;
    this.#hadTokenRefused = problem?.status === 401;
    if (problem === void 0 || problem.code === "unknown_method") {
      return this.#explainFailedUpgrade(edge);
    }
    this.#blockedSinceMs.delete(edge);
    const mayGetToken = this.#hadTokenRefused && (!followsRefusedToken || this.#awaitsRenewalOf(token));
    if (problem.retryable || mayGetToken) {
      return problem;
    } else if (this.#hasConnected && problem.code === "unreachable") {
      return { ...problem, retryable: true };
    }
    throw new RefusedError(problem);
  }
  async #explainFailedUpgrade(edge) {
    const nowMs = performance.now();
    if (!await this.#blocksSockets(edge)) {
      this.#blockedSinceMs.delete(edge);
      const detail = `${edge} did not take the socket; it may be busy, or this caller has too many`;
      return { code: "unavailable", detail, retryable: true, applied: "no" };
    }
    const sinceMs = this.#blockedSinceMs.get(edge) ?? nowMs;
    this.#blockedSinceMs.set(edge, sinceMs);
    const patienceMs = HEARTBEATS_WITHOUT_SOCKETS * this.#settings.heartbeatMs;
    const problem = {
      code: "no_websocket",
      detail: `${edge} answers requests, but no WebSocket gets through to it. A proxy must pass on the headers Upgrade, Connection and Host, over HTTP/1.1`,
      // If sockets have worked before, this machine may only be on a bad network for a while.
      retryable: this.#hasConnected || nowMs - sinceMs < patienceMs,
      applied: "no"
    };
    if (problem.retryable) {
      return problem;
    }
    throw new RefusedError(problem);
  }
  async #blocksSockets(edge) {
    const Socket = await webSocketClass();
    const problem = await this.#problemAt(edge + SOCKET_CHECK, {});
    if (problem !== void 0 && problem.status !== 200 || this.#signal.aborted) {
      return false;
    }
    const socket = new Socket(edge.replace(/^http/, "ws") + SOCKET_CHECK);
    const hasOpened = await opens(socket, this.#settings.attemptTimeoutMs, this.#signal);
    return !hasOpened && !this.#signal.aborted;
  }
  async #problemAt(url, headers) {
    const init = { headers, signal: this.#signal };
    const result = await attempt(url, init, this.#settings.heartbeatMs, this.#settings);
    return "problem" in result ? result.problem : void 0;
  }
  /**
   * When a signing key is withdrawn, its tokens are refused before they expire. The application
   * does not know, and hands out the one that it has until it is time for the next.
   */
  #awaitsRenewalOf(token) {
    const settings = this.#settings;
    return hadGoodToken.has(settings) && settings.canRenewToken && expiryMsOf(token) > Date.now();
  }
};
function expiryMsOf(token = "") {
  try {
    const claims = token.split(".")[1] ?? "";
    return 1e3 * JSON.parse(atob(claims.replaceAll("-", "+").replaceAll("_", "/"))).exp || 0;
  } catch {
    return 0;
  }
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
  #diagnosis;
  #failure;
  #lastSeq;
  /** The history that the last number is from, if that is known. */
  #lastGeneration;
  #wasReset = false;
  #hasConnected = false;
  #presenceFrame;
  #willResendPresence = false;
  #peers = /* @__PURE__ */ new Map();
  /** The present socket, once its edge has said hello. */
  #live;
  constructor(caller, path, options) {
    this.#caller = caller;
    this.#path = path;
    this.#options = options;
    if (!isAbsentOrCount(options.after)) {
      throw new RangeError("after must be the number of an event, or 0");
    }
    if (!isAbsentOrCount(options.generation)) {
      throw new RangeError("generation must be that of a cluster or of a subscription");
    }
    Object.entries(options.parameters ?? {}).flat().forEach(encodeURIComponent);
    const reserved = RESERVED_PARAMETERS.find((name) => name in (options.parameters ?? {}));
    if (reserved !== void 0) {
      throw new RangeError(`a parameter may not be named "${reserved}"`);
    }
    this.#lastSeq = options.after;
    if (options.after !== void 0) {
      const inherited = options.onReset && caller.reloads.claim(path, options.onReset);
      this.#lastGeneration = options.generation ?? inherited;
    }
    const query = String(new URLSearchParams(options.parameters));
    this.#diagnosis = new Diagnosis(caller.settings, path, query, this.#stop.signal);
    this.closed = this.#run();
  }
  get seq() {
    return this.#lastSeq;
  }
  get generation() {
    return this.#lastGeneration;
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
    const { onReset } = this.#options;
    if (onReset && this.#wasReset && !this.#stop.signal.aborted) {
      const { reloads } = this.#caller;
      reloads.expectSuccessor(this.#path, onReset, this.#lastGeneration, this.#lastSeq);
    }
    this.#stop.abort();
  }
  async #run() {
    const { edges, reloads, settings } = this.#caller;
    const { signal } = this.#stop;
    const Socket = await webSocketClass();
    if (this.#lastSeq !== void 0) {
      await sleep(reloads.pauseMs(this.#path, this.#lastSeq, this.#lastGeneration), signal);
    }
    let backoff = new Backoff();
    while (!signal.aborted) {
      let token;
      try {
        token = await unlessAborted(settings.token(), signal);
      } catch (error) {
        this.#report(tokenProblem(error));
        await sleep(backoff.nextPauseMs(), signal);
        continue;
      }
      if (signal.aborted) {
        break;
      }
      const edge = edges.current();
      const openedMs = performance.now();
      const offers = token === void 0 ? [] : [`bearer.${token}`];
      offers.push(...subprotocolsGuarding(this.#path));
      const protocols = ["tenure", ...offers, "tenure.binary"];
      const socket = new Socket(this.#urlAt(edge), protocols);
      const closeCode = await listen(
        socket,
        settings.heartbeatMs,
        this.#patience,
        signal,
        (message) => {
          try {
            return this.#receive(parseFrame(message, settings.json), socket, edge);
          } catch (error) {
            this.#failure = { error };
            this.#stop.abort();
            return false;
          }
        }
      );
      const wasLive = this.#live !== void 0;
      this.#live = void 0;
      if (wasLive) {
        this.#diagnosis.connected();
      }
      if (signal.aborted) {
        break;
      }
      if (closeCode !== TOKEN_EXPIRED) {
        edges.failed(edge);
      }
      if (wasLive) {
        this.#options.onConnection?.(null);
      } else {
        this.#report(await this.#diagnosis.explain(edge, token));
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
  #report(problem) {
    if (!this.#stop.signal.aborted) {
      this.#options.onProblem?.(problem);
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
        if (frame.changes) {
          socket.send('{"t":"changes"}');
        }
        this.#sendPresence();
        this.#options.onConnection?.(edge);
        if (this.#hasConnected && !this.#stop.signal.aborted) {
          this.#options.onMissedMessages?.();
        }
        this.#hasConnected = true;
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
          this.#wasReset = true;
          this.#options.onReset(Number(frame.seq));
        } else if (this.#options.onEvent) {
          throw new Error(`events up to ${frame.seq} were missed, and there is no onReset handler`);
        }
        break;
      case "message":
        this.#options.onMessage?.(frame.data);
        break;
      case "missed":
        this.#options.onMissedMessages?.();
        break;
      case "refused":
        throw new RefusedError(frame.error);
      case "error":
        if (frame.error.retryable && !this.#willResendPresence) {
          void this.#resendPresence();
        }
        break;
      case "presence":
        this.#peers.clear();
        this.#show(frame.count, frame.peers);
        break;
      case "changes":
        frame.gone.forEach((id) => this.#peers.delete(id));
        this.#show(frame.count, frame.changed);
        break;
    }
    return true;
  }
  /** The handler gets a record of its own, since it may well delete itself from that. */
  #show(count, changed) {
    Object.entries(changed).forEach(([id, data]) => this.#peers.set(id, data));
    const peers = Object.fromEntries(this.#peers);
    this.#options.onPresence?.({ id: this.#live.id, count, peers });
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
};
function isAbsentOrCount(value) {
  return value === void 0 || Number.isSafeInteger(value) && value >= 0;
}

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
   * what it emits. If the object is written in TypeScript, its class describes both.
   */
  object(type, name) {
    return new ObjectRef(this.#caller, `/v1/objects/${segment(type)}/${segment(name)}`);
  }
  /**
   * Asks for a name that nobody has used or could guess. You may put any text in front of it. Its
   * object lives in the region `home`, or else in the edge's, and its first write is quicker.
   */
  async newName(options = {}) {
    return (await this.#caller.postWithoutEffect("/v1/names", options)).name;
  }
  /**
   * Asks which history the cluster's event numbers belong to. It is 0 unless the cluster was
   * restored from a backup. Ask before you read an object's state, and subscribe with the answer.
   */
  async generation(options = {}) {
    const answer = await this.#caller.read("/v1/generation", {}, options);
    return Number(answer.generation);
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
  /**
   * Sends a request to the object's own HTTP handler, as in `fetch("/files/a.txt")`. It is retried
   * like a call, and takes effect at most once. Whatever the handler answers is returned.
   *
   * @throws {RefusedError} if the handler gave no answer, and the request had no effect
   * @throws {OutcomeUnknownError} if it may have had
   */
  async fetch(path, options = {}) {
    return this.#caller.fetch(this.#path.replace("/v1/objects/", "/v1/http/"), path, options);
  }
  /** Whether both name the same object, through the same client. */
  equals(other) {
    return this.#caller === other.#caller && this.#path === other.#path;
  }
  /** Delivers the object's events in order, once each, whichever edges or owners fail. */
  subscribe(options) {
    return new ResumingSubscription(this.#caller, this.#path, options);
  }
};
export {
  ObjectRef,
  OutcomeUnknownError,
  RefusedError,
  Tenure,
  TenureError,
  fromBase64,
  newKey
};
