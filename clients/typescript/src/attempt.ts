import type { Problem } from "./errors.js";
import type { Settings } from "./options.js";

/** A result, or whatever an object's HTTP handler has answered. Its body has been read. */
export interface Answer {
  response: Response;
  body: ArrayBuffer;
}

/** How one HTTP request to one edge ended. */
export type Attempt = Answer | { problem: Problem; retryAfterMs: number };

/** The errors by which Node says that no connection was made. A browser does not say. */
const NEVER_CONNECTED = new Set([
  "ECONNREFUSED",
  "ENOTFOUND",
  "EAI_AGAIN",
  "UND_ERR_CONNECT_TIMEOUT",
]);

/** Sends a request once. It throws only if the request is malformed, and so was not sent. */
export async function attempt(
  url: string,
  init: RequestInit,
  timeoutMs: number,
  { json, token }: Settings,
): Promise<Attempt> {
  const controller = new AbortController();
  const request = new Request(url, {
    ...init,
    signal: null,
    redirect: "manual",
    cache: "no-store",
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
    // A browser hides all of a redirect.
    const isRedirect = response.type === "opaqueredirect" && url.includes("/v1/http/");
    if (isResult(response) || response.headers.has("tenure-handled") || isRedirect) {
      return { response, body };
    }
    const retryAfterMs = 1_000 * (Number(response.headers.get("retry-after")) || 0);
    return {
      problem: problemIn(new TextDecoder().decode(body), response.status, json),
      retryAfterMs,
    };
  } catch (error) {
    const cause = (error as { cause?: { code?: string } }).cause?.code;
    const reason = controller.signal.aborted ? "no answer in time" : (cause ?? String(error));
    const problem: Problem = {
      code: "unreachable",
      detail: `${new URL(url).origin}: ${reason}`,
      retryable: true,
      applied: cause !== undefined && NEVER_CONNECTED.has(cause) ? "no" : "unknown",
    };
    return { problem, retryAfterMs: 0 };
  } finally {
    clearTimeout(timer);
    init.signal?.removeEventListener("abort", abort);
  }
}

/** A proxy's own page may have the status 200 too. */
function isResult({ status, headers }: Response): boolean {
  return status === 200 && !headers.get("content-type")?.startsWith("text/");
}

/** Adds the token to the request. If there is none to be had just now, it says why. */
async function authorize(
  request: Request,
  token: Settings["token"],
  signal: AbortSignal,
): Promise<Problem | undefined> {
  try {
    const bearer = await unlessAborted(token(), signal);
    if (bearer !== undefined) {
      request.headers.set("Authorization", `Bearer ${bearer}`);
    }
  } catch (error) {
    return tokenProblem(error);
  }
}

export function tokenProblem(error: unknown): Problem {
  const detail = `cannot get a token: ${error}`;
  return { code: "unauthenticated", detail, retryable: true, applied: "no" };
}

export function unlessAborted<T>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort);
    promise.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}

function problemIn(body: string, status: number, json: Settings["json"]): Problem {
  try {
    const problem = json.parse(body);
    if (typeof problem.code === "string" && ["no", "unknown"].includes(problem.applied)) {
      return { ...problem, status };
    }
  } catch {
    // It is not JSON, so it is not from an edge.
  }
  // A proxy answered, and nobody knows what it had passed on before it did.
  return {
    code: "unreachable",
    detail: `status ${status} from something that is not an edge`,
    retryable: status >= 500 || status === 200 || status === 408 || status === 429,
    applied: "unknown",
    status,
  };
}
