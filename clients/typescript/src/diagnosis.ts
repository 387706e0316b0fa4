import { attempt } from "./attempt.js";
import { RefusedError, type Problem } from "./errors.js";
import type { Settings } from "./options.js";
import { headersGuarding } from "./paths.js";
import { opens } from "./socket.js";
import { webSocketClass } from "./websocket.js";

/** An edge answers a plain request here, and accepts any WebSocket. */
const SOCKET_CHECK = "/healthz/socket";

/** For so many heartbeats, sockets may fail while requests get through, as when a proxy restarts. */
const HEARTBEATS_WITHOUT_SOCKETS = 3;

/** The clients whose tokens have opened a socket. Any other is told of a refused token at once. */
const hadGoodToken = new WeakSet<Settings>();

/**
 * Finds out why one subscription's sockets fail to open, which a WebSocket does not reveal, and
 * whether it is worth trying again.
 */
export class Diagnosis {
  readonly #settings: Settings;
  readonly #path: string;
  readonly #query: string;
  readonly #signal: AbortSignal;
  /** By edge, since when it has answered requests while no socket got through to it. */
  readonly #blockedSinceMs = new Map<string, number>();
  #hasConnected = false;
  #hadTokenRefused = false;

  constructor(settings: Settings, path: string, query: string, signal: AbortSignal) {
    this.#settings = settings;
    this.#path = path;
    this.#query = query;
    this.#signal = signal;
  }

  connected(): void {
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
  async explain(edge: string, token: string | undefined): Promise<Problem> {
    const probe = `${this.#path}/-`;
    const url = `${edge}${probe}${this.#query && "?"}${this.#query}`;
    const problem = await this.#problemAt(url, headersGuarding(probe));
    const followsRefusedToken = this.#hadTokenRefused;
    this.#hadTokenRefused = problem?.status === 401;
    if (problem === undefined || problem.code === "unknown_method") {
      return this.#explainFailedUpgrade(edge);
    }
    this.#blockedSinceMs.delete(edge);
    // A token may have expired on its way, so a refused one is asked for once more.
    const mayGetToken =
      this.#hadTokenRefused && (!followsRefusedToken || this.#awaitsRenewalOf(token));
    if (problem.retryable || mayGetToken) {
      return problem;
    } else if (this.#hasConnected && problem.code === "unreachable") {
      // No edge has answered. A proxy may give any status while it has no route to one.
      return { ...problem, retryable: true };
    }
    throw new RefusedError(problem);
  }

  async #explainFailedUpgrade(edge: string): Promise<Problem> {
    const nowMs = performance.now();
    if (!(await this.#blocksSockets(edge))) {
      this.#blockedSinceMs.delete(edge);
      const detail = `${edge} did not take the socket; it may be busy, or this caller has too many`;
      return { code: "unavailable", detail, retryable: true, applied: "no" };
    }
    const sinceMs = this.#blockedSinceMs.get(edge) ?? nowMs;
    this.#blockedSinceMs.set(edge, sinceMs);
    const patienceMs = HEARTBEATS_WITHOUT_SOCKETS * this.#settings.heartbeatMs;
    const problem: Problem = {
      code: "no_websocket",
      detail:
        `${edge} answers requests, but no WebSocket gets through to it. A proxy must pass on ` +
        "the headers Upgrade, Connection and Host, over HTTP/1.1",
      // If sockets have worked before, this machine may only be on a bad network for a while.
      retryable: this.#hasConnected || nowMs - sinceMs < patienceMs,
      applied: "no",
    };
    if (problem.retryable) {
      return problem;
    }
    throw new RefusedError(problem);
  }

  async #blocksSockets(edge: string): Promise<boolean> {
    const Socket = await webSocketClass();
    const problem = await this.#problemAt(edge + SOCKET_CHECK, {});
    // This path answers in plain text, which would be a problem for a call.
    if ((problem !== undefined && problem.status !== 200) || this.#signal.aborted) {
      return false;
    }
    const socket = new Socket(edge.replace(/^http/, "ws") + SOCKET_CHECK);
    const hasOpened = await opens(socket, this.#settings.attemptTimeoutMs, this.#signal);
    return !hasOpened && !this.#signal.aborted;
  }

  async #problemAt(url: string, headers: Record<string, string>): Promise<Problem | undefined> {
    const init = { headers, signal: this.#signal };
    const result = await attempt(url, init, this.#settings.heartbeatMs, this.#settings);
    return "problem" in result ? result.problem : undefined;
  }

  /**
   * When a signing key is withdrawn, its tokens are refused before they expire. The application
   * does not know, and hands out the one that it has until it is time for the next.
   */
  #awaitsRenewalOf(token: string | undefined): boolean {
    const settings = this.#settings;
    return hadGoodToken.has(settings) && settings.canRenewToken && expiryMsOf(token) > Date.now();
  }
}

/** It is 0 for anything but a JSON Web Token. */
function expiryMsOf(token = ""): number {
  try {
    const claims = token.split(".")[1] ?? "";
    return 1_000 * JSON.parse(atob(claims.replaceAll("-", "+").replaceAll("_", "/"))).exp || 0;
  } catch {
    return 0;
  }
}
