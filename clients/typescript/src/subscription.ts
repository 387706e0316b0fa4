import { tokenProblem, unlessAborted } from "./attempt.js";
import { Backoff, sleep } from "./backoff.js";
import { parseFrame } from "./bytes.js";
import type { Caller } from "./caller.js";
import { Diagnosis } from "./diagnosis.js";
import { RefusedError, type Problem } from "./errors.js";
import { subprotocolsGuarding } from "./paths.js";
import { Patience } from "./patience.js";
import { listen, PING } from "./socket.js";
import { webSocketClass } from "./websocket.js";

/** Who is viewing an object. */
export interface Presence {
  /** This subscription's own id. It changes when the subscription reconnects. */
  id: string;
  /** How many viewers there are. In a large room, `peers` holds only the most recently active. */
  count: number;
  /** What each viewer last passed to `setPresence`, or null, by its id. */
  peers: Record<string, any>;
}

export interface SubscribeOptions<Event> {
  // Also delivers earlier events, so that none is missed between two runs. Off because a new
  // subscriber has no position. Use it when you have kept state up to some event. Not measured, and
  // no journal entry treats it.
  /** The number of the last event that the caller already has. By default, only new ones come. */
  after?: number;
  /**
   * The history that `after` is from: see `Tenure.generation` and `Subscription.generation`. In a
   * cluster that was restored from a backup, an `after` without it is answered with a reset.
   */
  generation?: number;
  onEvent?(data: Event, seq: number): void;
  // Lets a subscription go on after a gap. Off so that no gap goes unnoticed. Supply it if you can
  // reload the state. Not measured. Only a bug of it has an entry:
  // journal/bugs/client-misses-the-reset-after-a-restore.md.
  /**
   * Events were missed that the object no longer keeps, or the cluster was restored from a backup.
   * The next will be `seq + 1`. Reload the state here. Without this handler, a reset ends the
   * subscription with an error.
   */
  onReset?(seq: number): void;
  /** The object has sent this to this socket in particular. It is not kept. */
  onMessage?(data: any): void;
  /**
   * Some messages may have been lost since the last one, as in a failover or while the subscription
   * was reconnecting. Ask the object again for whatever they would have told.
   */
  onMissedMessages?(): void;
  /** For the object's `onConnect`. They travel in the URL. */
  parameters?: Record<string, string>;
  // Shows who else is there. Off because every viewer is sent views, and is seen by the others.
  // Give it for cursors or a list of members. The gain was not measured. See journal/big-rooms.md.
  /** Giving this handler makes the subscription a viewer, which the other viewers see. */
  onPresence?(presence: Presence): void;
  /** Gets the edge's URL whenever a connection is made, and null whenever it is lost. */
  onConnection?(edge: string | null): void;
  /** Says why an attempt to connect has failed. The subscription will try again. */
  onProblem?(problem: Problem): void;
}

export interface Subscription {
  /**
   * Resolves after `close`. It rejects with a `RefusedError` if the cluster or the object
   * refuses the subscription for good, or if a proxy lets no WebSocket through. It also rejects with
   * whatever a handler threw. Lost connections never end it.
   */
  readonly closed: Promise<void>;
  /** The number after which the next event comes. Without `after`, it is known once connected. */
  readonly seq: number | undefined;
  /** The history that the last event or reset is from. Keep it wherever you keep that number. */
  readonly generation: number | undefined;
  /** Shows the other viewers up to 1 KiB of JSON, such as a cursor. It outlasts reconnections. */
  setPresence(data: unknown): void;
  close(): void;
}

const MAX_PRESENCE_BYTES = 1024;
const PRESENCE_RETRY_MS = 250;
const TOKEN_EXPIRED = 4401;

/** An edge reads a request line of 64 KiB, which also holds the method and the version. */
const MAX_TARGET_LENGTH = 64 * 1024 - "GET  HTTP/1.1".length;

/** The edge takes these for itself, so they would never reach the object. */
const RESERVED_PARAMETERS = ["after", "generation", "presence", "access_token"];

/** Opens one socket after another, each starting after the last event that was delivered. */
export class ResumingSubscription<Event> implements Subscription {
  readonly closed: Promise<void>;

  readonly #caller: Caller;
  readonly #path: string;
  readonly #options: SubscribeOptions<Event>;
  readonly #stop = new AbortController();
  readonly #patience = new Patience();
  readonly #diagnosis: Diagnosis;
  #failure?: { error: unknown };
  #lastSeq?: number;
  /** The history that the last number is from, if that is known. */
  #lastGeneration?: number;
  #wasReset = false;
  #hasConnected = false;
  #presenceFrame?: string;
  #willResendPresence = false;
  #peers = new Map<string, unknown>();
  /** The present socket, once its edge has said hello. */
  #live?: { socket: WebSocket; id: string; generation: number };

  constructor(caller: Caller, path: string, options: SubscribeOptions<Event>) {
    this.#caller = caller;
    this.#path = path;
    this.#options = options;
    if (!isAbsentOrCount(options.after)) {
      throw new RangeError("after must be the number of an event, or 0");
    }
    if (!isAbsentOrCount(options.generation)) {
      throw new RangeError("generation must be that of a cluster or of a subscription");
    }
    // This throws on half an emoji, which a URL would silently replace.
    Object.entries(options.parameters ?? {})
      .flat()
      .forEach(encodeURIComponent);
    const reserved = RESERVED_PARAMETERS.find((name) => name in (options.parameters ?? {}));
    if (reserved !== undefined) {
      throw new RangeError(`a parameter may not be named "${reserved}"`);
    }
    this.#lastSeq = options.after;
    if (options.after !== undefined) {
      const inherited = options.onReset && caller.reloads.claim(path, options.onReset);
      this.#lastGeneration = options.generation ?? inherited;
    }
    const query = String(new URLSearchParams(options.parameters));
    this.#diagnosis = new Diagnosis(caller.settings, path, query, this.#stop.signal);
    this.closed = this.#run();
  }

  get seq(): number | undefined {
    return this.#lastSeq;
  }

  get generation(): number | undefined {
    return this.#lastGeneration;
  }

  setPresence(data: unknown): void {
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

  close(): void {
    const { onReset } = this.#options;
    if (onReset && this.#wasReset && !this.#stop.signal.aborted) {
      const { reloads } = this.#caller;
      reloads.expectSuccessor(this.#path, onReset, this.#lastGeneration!, this.#lastSeq!);
    }
    this.#stop.abort();
  }

  async #run(): Promise<void> {
    const { edges, reloads, settings } = this.#caller;
    const { signal } = this.#stop;
    const Socket = await webSocketClass();
    if (this.#lastSeq !== undefined) {
      await sleep(reloads.pauseMs(this.#path, this.#lastSeq, this.#lastGeneration), signal);
    }
    let backoff = new Backoff();
    while (!signal.aborted) {
      let token;
      try {
        token = await unlessAborted(settings.token(), signal);
      } catch (error) {
        this.#report(tokenProblem(error));
        // Whoever hands out tokens may be back soon.
        await sleep(backoff.nextPauseMs(), signal);
        continue;
      }
      if (signal.aborted) {
        break;
      }
      const edge = edges.current();
      const openedMs = performance.now();
      // A browser cannot set a header here, and a token in the URL would end up in logs.
      const offers = token === undefined ? [] : [`bearer.${token}`];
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
            // Nothing shows that the subscriber has reloaded, and it may try its old number again.
            this.#failure = { error };
            this.#stop.abort();
            return false;
          }
        },
      );
      const wasLive = this.#live !== undefined;
      this.#live = undefined;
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

  #report(problem: Problem): void {
    if (!this.#stop.signal.aborted) {
      this.#options.onProblem?.(problem);
    }
  }

  #urlAt(edge: string): string {
    const url = new URL(edge.replace(/^http/, "ws") + this.#path);
    for (const [name, value] of Object.entries(this.#options.parameters ?? {})) {
      url.searchParams.set(name, value);
    }
    if (this.#lastSeq !== undefined) {
      url.searchParams.set("after", String(this.#lastSeq));
    }
    if (this.#lastGeneration !== undefined) {
      url.searchParams.set("generation", String(this.#lastGeneration));
    }
    if (this.#options.onPresence) {
      url.searchParams.set("presence", "true");
    }
    // A browser would hide the edge's own refusal, even from the probe.
    if (url.pathname.length + url.search.length > MAX_TARGET_LENGTH) {
      const detail = "with these parameters, the socket's URL is longer than 64 KiB";
      throw new RefusedError({ code: "too_large", detail, retryable: false, applied: "no" });
    }
    return url.href;
  }

  /** Returns false if an event is not the next. The socket is then given up, and another resumes. */
  #receive(frame: any, socket: WebSocket, edge: string): boolean {
    switch (frame.t) {
      case "hello":
        this.#live = { socket, id: frame.id, generation: Number(frame.generation ?? 0) };
        if (this.#lastSeq === undefined) {
          this.#reach(frame.seq);
        }
        // The caller's own number may still be answered with a reset, which may be lost with the
        // socket. So it counts as from before any restore, until a pong shows that none has come.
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
        if (Number(frame.seq) !== this.#lastSeq! + 1) {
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
        // A presence is the only frame of ours that the edge may refuse.
        if (frame.error.retryable && !this.#willResendPresence) {
          void this.#resendPresence();
        }
        break;
      case "presence":
        this.#peers.clear();
        this.#show(frame.count, frame.peers);
        break;
      case "changes":
        frame.gone.forEach((id: string) => this.#peers.delete(id));
        this.#show(frame.count, frame.changed);
        break;
    }
    return true;
  }

  /** The handler gets a record of its own, since it may well delete itself from that. */
  #show(count: number, changed: Record<string, unknown>): void {
    Object.entries(changed).forEach(([id, data]) => this.#peers.set(id, data));
    const peers = Object.fromEntries(this.#peers);
    this.#options.onPresence?.({ id: this.#live!.id, count, peers });
  }

  #reach(seq: unknown): void {
    this.#lastSeq = Number(seq);
    this.#lastGeneration = this.#live?.generation;
  }

  #sendPresence(): void {
    const socket = this.#live?.socket;
    if (socket && socket.readyState === socket.OPEN && this.#presenceFrame !== undefined) {
      socket.send(this.#presenceFrame);
    }
  }

  async #resendPresence(): Promise<void> {
    this.#willResendPresence = true;
    await sleep(PRESENCE_RETRY_MS, this.#stop.signal);
    this.#willResendPresence = false;
    this.#sendPresence();
  }
}

function isAbsentOrCount(value: number | undefined): boolean {
  return value === undefined || (Number.isSafeInteger(value) && value >= 0);
}
