import type { Effect } from "./effects.js";
import { Rejected } from "./errors.js";
import type { VersionedCell, VersionedLog, VersionedMap } from "./fields.js";
import { StoredCell, StoredLog, StoredMap } from "./fields.js";
import type {
  Alarm,
  Caller,
  ClientCall,
  Connection,
  EffectResult,
  Presence,
  Undelivered,
} from "./hooks.js";
import { type ObjectRef, Reference } from "./refs.js";
import { ObjectSql, type Sql } from "./sql.js";
import type { AnyMethods } from "./types.js";
import { parseJson } from "./values/decode.js";
import { toSent, toSentOrBytes } from "./values/encode.js";
import { encodeForEffect } from "./worker/effect-values.js";
import { types } from "./worker/registry.js";
import { refusal } from "./worker/running.js";
import { claimOwner, turnOf } from "./worker/turn.js";

/**
 * A named object with durable state, of which exactly one copy is live.
 *
 * ```ts
 * export class Counter extends DurableObject {
 *   #total = this.cell("total", 0);
 *
 *   add({ by }: { by: number }) {
 *     return this.#total.update((n) => n + by);
 *   }
 * }
 * ```
 *
 * Each public method can be called from outside. It takes one object of named arguments, which are
 * checked against its declared type. One call is one **turn**. An object's turns run one at a time,
 * also while one awaits. If the method returns, all its writes and events are saved before anybody
 * hears of them, and if it throws, none are.
 *
 * - **Only cells, maps, logs and the database last.** A plain field is at most a cache.
 * - **A turn may be run more than once.** Only one run counts, so leave the outside world to effects.
 * - **Each read gives a new copy.** Changing it changes nothing until it is written back.
 *
 * @typeParam Event what the object emits
 */
export abstract class DurableObject<Event = unknown> {
  /** This has no value. It only tells clients the type of the events. */
  declare readonly "~event": Event;

  readonly #owner = claimOwner();

  /** This object's name, as callers give it. */
  protected get name(): string {
    return this.#owner.name;
  }

  /** This object's SQL database. It is empty at first, and costs nothing unless it is used. */
  protected get sql(): Sql {
    return new ObjectSql(this.#owner);
  }

  /** Declares a cell. The name, and not the field's, is what finds the data again. */
  protected cell<T>(name: string, initial: T): VersionedCell<T>;
  protected cell<T>(name: string): VersionedCell<T | undefined>;
  protected cell(name: string, initial?: unknown): VersionedCell<unknown> {
    return this.#turn.declare(name, () => new StoredCell(this.#owner, name, initial));
  }

  /** Declares a map, which is ordered by its keys. */
  protected map<V>(name: string): VersionedMap<V> {
    return this.#turn.declare(name, () => new StoredMap<V>(this.#owner, name));
  }

  /** Declares a log, which keeps only its last `keep` entries. */
  protected log<E>(name: string, keep = Infinity): VersionedLog<E> {
    return this.#turn.declare(name, () => new StoredLog<E>(this.#owner, name, keep));
  }

  /** Sends an event to the subscribers once the turn is saved, and returns its number. */
  protected emit(event: Event): number {
    const turn = this.#turn;
    turn.tell("emit", toSentOrBytes(event, "the event"));
    return ++turn.lastEvent;
  }

  /** The number of the latest event, or 0. Return it with a snapshot, for callers who subscribe. */
  protected lastEvent(): number {
    return this.#turn.lastEvent;
  }

  /** The time by the owner's clock. It is the same in each run of a turn, and tests control it. */
  protected now(): Date {
    return new Date(Number(this.#turn.ask("now")[0]));
  }

  /** A new random UUID. Each run of a turn gets the same ones, so they may be passed in calls. */
  protected randomId(): string {
    return this.#turn.ask("randomId")[0]!;
  }

  /** A value that the host was given. Without a fallback, the turn fails if there is none. */
  protected config(name: string, fallback?: string): string {
    return this.#turn.ask("config", name, fallback !== undefined, fallback ?? "")[0]!;
  }

  /** Who made the present call. There is nobody if edges ask for no tokens, or an object calls. */
  protected caller(): Caller | undefined {
    const [subject, claims] = this.#turn.ask("caller");
    return subject === undefined
      ? undefined
      : { subject, claims: parseJson(claims!) as Caller["claims"] };
  }

  /** Another object, to call or to send messages to. It exists from its first use. */
  protected object<T extends DurableObject>(type: new () => T, name: string): ObjectRef<T>;
  /** The same by the name that clients use for the type, as for one that is written in Java. */
  protected object<Methods = AnyMethods>(type: string, name: string): ObjectRef<Methods>;
  protected object(type: string | (new () => DurableObject), name: string): unknown {
    return new Reference(this.#owner, typeof type === "string" ? type : types.nameOf(type), name);
  }

  /** The object whose message or call this turn is running, if any. No client can forge it. */
  protected callingObject(): ObjectRef | undefined {
    const [object] = this.#turn.ask("callingObject");
    const slash = object?.indexOf("/") ?? 0;
    return object ? this.object(object.slice(0, slash), object.slice(slash + 1)) : undefined;
  }

  /** Runs the effect once this turn is saved. Returns its key, by which `onEffect` can know it. */
  protected startEffect<Input>(effect: Effect<Input, unknown>, input: NoInfer<Input>): string {
    const turn = this.#turn;
    return turn.ask("startEffect", effect.name, encodeForEffect(effect.name, "input", input))[0]!;
  }

  /**
   * Aborts the effect's signal, and `onEffect` hears of a failure with the code `cancelled`. Returns
   * false if there is no such effect, or it has been cancelled or reported already.
   */
  protected cancelEffect(key: string): boolean {
    return this.#turn.ask("cancelEffect", key)[0] !== "";
  }

  /** Has `onAlarm` called at this time, in place of any alarm of the same name. */
  protected setAlarm(name: string, time: Date | number): void {
    const millis = Math.ceil(Number(time));
    if (!Number.isSafeInteger(millis)) {
      throw refusal("an alarm's time must be a valid Date, or milliseconds since 1970");
    }
    this.#turn.tell("setAlarm", name, millis);
  }

  protected clearAlarm(name: string): void {
    this.#turn.tell("clearAlarm", name);
  }

  /** The time for which the alarm is set, unless it has run or been cleared. */
  protected alarmTime(name: string): Date | undefined {
    const [millis] = this.#turn.ask("alarmTime", name);
    return millis === undefined ? undefined : new Date(Number(millis));
  }

  /** Deletes this object's state, its alarms, and the events of earlier turns. */
  protected deleteObject(): void {
    this.#turn.deleteObject();
  }

  /** Drops the kept events of earlier turns, so that no subscriber can have them replayed. */
  protected dropEvents(): void {
    this.#turn.tell("dropEvents");
  }

  /** The id of the socket on which the present call came. A read-only method may not ask. */
  protected callingSocket(): string | undefined {
    return this.#turn.ask("callingSocket")[0];
  }

  /** Sends JSON to some sockets once the turn is saved. Unlike an event it may be lost. */
  protected sendTo(sockets: string | Iterable<string>, data: unknown): void {
    this.#turn.tell("sendTo", listOf(sockets), toSentOrBytes(data, "the message"));
  }

  /** Closes a socket once the turn is saved. Its client is told the code and the reason. */
  protected closeSocket(socket: string, code: string, reason: string): void;
  /** Closes a raw socket with a WebSocket's code, after all that was sent to it before. */
  protected closeSocket(socket: string, code?: number, reason?: string): void;
  protected closeSocket(socket: string, code: string | number = 1000, reason = ""): void {
    if (typeof code === "string") {
      const { message } = new Rejected(code, reason);
      this.#turn.closeSocket("closeSocket", socket, code, message.toWellFormed());
    } else if (Number.isSafeInteger(code)) {
      this.#turn.closeSocket("closeRawSocket", socket, code, String(reason).toWellFormed());
    } else {
      throw refusal("a socket's close code must be a whole number");
    }
  }

  /**
   * Sends a message on raw sockets once the turn is saved. One that cannot get it closes, so a client
   * never sees a gap. A socket that has gone is passed over.
   */
  protected sendText(sockets: string | Iterable<string>, text: string): void {
    if (typeof text !== "string") {
      throw refusal("sendText takes a string; for bytes, use sendBytes");
    }
    this.#turn.tell("sendText", listOf(sockets), text.toWellFormed());
  }

  /** The same for a binary message. */
  protected sendBytes(
    sockets: string | Iterable<string>,
    bytes: ArrayBufferView | ArrayBuffer,
  ): void {
    if (!ArrayBuffer.isView(bytes) && !(bytes instanceof ArrayBuffer)) {
      throw refusal("sendBytes takes a Uint8Array; for a string, use sendText");
    }
    const view = ArrayBuffer.isView(bytes) ? bytes : new Uint8Array(bytes);
    const base64 = Buffer.from(view.buffer, view.byteOffset, view.byteLength).toString("base64");
    this.#turn.tell("sendBytes", listOf(sockets), base64);
  }

  /** The ids of the raw sockets that are open. In `onConnect`, that one is among them. */
  protected openSockets(): string[] {
    return this.#turn.openSockets();
  }

  /** Saves up to 16 KiB of JSON with a raw socket, until that has closed. `undefined` removes it. */
  protected setAttachment(socket: string, value: unknown): void {
    const isGiven = value !== undefined;
    this.#turn.tell("attach", socket, isGiven, isGiven ? toSent(value, "the attachment") : "");
  }

  /** What was last saved with this raw socket, if anything. Only a deploy checks its type. */
  protected attachmentOf<T = unknown>(socket: string): T | undefined {
    const [json] = this.#turn.ask("attachment", socket);
    return json === undefined ? undefined : (parseJson(json) as T);
  }

  /** In a raw socket's `onConnect`, agrees on a subprotocol. Without this, it gets the first. */
  protected acceptSubprotocol(subprotocol: string): void {
    this.#turn.tell("acceptSubprotocol", subprotocol);
  }

  /**
   * Runs as a turn for each text message of a raw socket, once and in order. If it throws, the
   * socket is closed. A class with this or `onBytes` takes sockets on `/v1/raw/{type}/{name}`.
   */
  protected onText(_socket: string, _text: string): void | Promise<void> {}

  /** The same for a binary message. */
  protected onBytes(_socket: string, _bytes: Uint8Array): void | Promise<void> {}

  /** Runs as a turn, once for each raw socket that has closed. The code is 1006 if it was lost. */
  protected onSocketClose(_socket: string, _code: number, _reason: string): void | Promise<void> {}

  /**
   * Runs first in each turn that a client asks for: a call, an HTTP request, or a socket that opens.
   * It can read state and `caller()`, but cannot write. Throw `Rejected` to refuse.
   */
  protected onClientCall(_call: ClientCall): void | Promise<void> {}

  /** Runs as a turn once an alarm is due, and removes it. If it throws, it is tried again later. */
  protected onAlarm(_alarm: Alarm): void | Promise<void> {}

  /** Runs as a turn before a socket gets any event. Throw `Rejected` to refuse the socket. */
  protected onConnect(_connection: Connection): void | Promise<void> {}

  /**
   * Runs as a turn shortly after sockets have opened or closed. If it throws, it is tried again,
   * and in the end the change is a dead letter. The `first` change may send, but may not call.
   */
  protected onPresence(_change: Presence): void | Promise<void> {}

  /** Runs as a turn for a message that was not applied. Without it, that becomes a dead letter. */
  protected onUndelivered(_message: Undelivered): void | Promise<void> {}

  /** Runs as a turn, and takes effect exactly once, for each effect that has ended. */
  protected onEffect(_result: EffectResult): void | Promise<void> {}

  /**
   * Runs as a turn for each HTTP request to `/v1/http/{type}/{name}/…`. The path of the request's URL
   * is what follows the name. For a `GET` it may not write.
   */
  protected onRequest(_request: Request): Response | Promise<Response> {
    return new Response(null, { status: 404 });
  }

  get #turn() {
    return turnOf(this.#owner);
  }
}

function listOf(sockets: string | Iterable<string>): string[] {
  return typeof sockets === "string" ? [sockets] : [...sockets];
}
