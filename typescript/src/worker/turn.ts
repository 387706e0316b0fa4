import { CallFailed, Rejected, SqlError, Violation } from "../errors.js";
import type { Json } from "../types.js";
import { parseJson } from "../values/decode.js";
import type { FieldType } from "../values/field-type.js";
import { type Field, fromHost, toHost } from "./frames.js";
import { types } from "./registry.js";
import type { InstanceTimers } from "./instance-timers.js";
import { turns } from "./running.js";

/** Stands for one instance of a class. Its cells, maps and references work only in its turns. */
export interface Owner {
  readonly type: string;
  readonly name: string;
  /** Its code was refused outside its turns, so its plain fields may hold what was never saved. */
  isSpoiled?: boolean;
  /** Brings up to date what the instance keeps of state that changes without it. */
  beforeMethod?: () => void;
  /** Only an instance of a class with `@keepsInstance` has these two. */
  timers?: InstanceTimers;
  runningTurn?: Turn | undefined;
}

/** Beyond this the host gets a turn's writes, so that it can stop one that writes too much. */
const MOST_HELD_BYTES = 256 * 1024;

/** The host treats the list of open raw sockets as a field of this name. */
const OPEN_SOCKETS = "s";

/** Inputs that are no fields. */
const WATCH_FIELDS = "!";
const FROM_READER = "?";

/** How long code may go on catching its run's failure, as a loop that retries a call does. */
export const MOST_MILLIS_AFTER_FAILURE = 200;

/** One run of a turn, through which alone its code reaches the host. */
export class Turn {
  /** False once the method has returned or thrown. */
  isOpen = true;

  /** True once the host has heard of its end, and so no longer counts time against it. */
  isOver = false;

  /** Is set if the run has failed, whatever its code goes on to catch or to return. */
  failure: { error: unknown } | undefined;

  /** Is called whenever the run is failed. */
  onFailure: (() => void) | undefined;

  /** Is called once the instance is up to date, just before its method. */
  beforeMethod: (() => void) | undefined;

  /** Whether an exchange with the host was left half done. */
  isTorn = false;

  /** The errors that the host has sent, in its order. */
  readonly hostErrors: Error[] = [];

  /** The cells whose values this run has checked against their types. */
  readonly checkedCells = new Set<string>();

  /** The fields so far, by their names, while the class is being constructed. */
  #declared: Map<string, FieldType> | undefined;
  #isOwnerOffered = false;
  #requests = 0;
  #firstRetryMillis: number | undefined;

  lastEvent: number;

  /** The sizes of logs and the values of cells, as far as they are known. "" is a cell never set. */
  readonly #texts = new Map<string, string>();

  /**
   * @param inputs the number of the last event, and then pairs of a field and its text
   * @param cutOff ends the process, which alone stops code that catches whatever is thrown
   */
  constructor(
    readonly owner: Owner,
    private readonly inputs: readonly string[],
    readonly cutOff: () => never,
    readonly isInBatch = false,
  ) {
    this.lastEvent = Number(inputs[0]);
    for (let at = 1; at < inputs.length; at += 2) {
      this.#texts.set(inputs[at]!, inputs[at + 1]!);
    }
  }

  /** Whether the host has to know if the method changes its instance's plain fields. */
  watchesFields(): boolean {
    return this.#texts.has(WATCH_FIELDS);
  }

  /** Whether it is that of a raw message whose token may only read. */
  isReaders(): boolean {
    return this.#texts.has(FROM_READER);
  }

  /** The inputs of the object's next turn, if this one is saved. */
  nextInputs(): string[] {
    const next = [String(this.lastEvent)];
    for (let at = 1; at < this.inputs.length; at += 2) {
      next.push(this.inputs[at]!, this.#texts.get(this.inputs[at]!) ?? "");
    }
    return next;
  }

  /** Also says whether the constructor has needed the host. */
  construct<T extends object>(objectClass: new () => T): [instance: T, hasUsedHost: boolean] {
    this.tell("construct");
    const requestsBefore = this.#requests;
    this.#declared = new Map();
    this.#isOwnerOffered = true;
    try {
      const instance = new objectClass();
      types.named(this.owner.type)!.fields.describeHidden(instance, this.#declared);
      return [instance, this.#requests > requestsBefore];
    } finally {
      this.#declared = undefined;
    }
  }

  /** True only once, so that an object which a constructor makes with `new` gets nothing. */
  takeOffer(): boolean {
    const isOffered = this.#isOwnerOffered;
    this.#isOwnerOffered = false;
    return isOffered;
  }

  declare<F extends { readonly type: FieldType }>(name: string, make: () => F): F {
    if (this.#declared === undefined) {
      throw new Violation("cells, maps and logs must be declared while the object is constructed");
    } else if (typeof name !== "string") {
      throw new Violation("a cell, a map or a log needs a name");
    } else if (this.#declared.has(name)) {
      throw new Violation(`two fields are named '${name}'`);
    }
    const field = make();
    this.#declared.set(name, field.type);
    return field;
  }

  /** Makes a request that has no answer. If the host refuses it, the turn fails. */
  tell(...request: Field[]): void {
    this.#requests++;
    toHost.add(request);
    if (toHost.size > MOST_HELD_BYTES) {
      this.ask("flush");
    }
  }

  /** Makes a request, and blocks until the host has answered. */
  ask(...request: Field[]): string[] {
    this.#requests++;
    const answer = this.#exchange(request);
    const status = answer.shift();
    if (status === "over") {
      throw this.fail(new Error("the host has ended this run of the turn"));
    } else if (status !== "ok") {
      const error = hostErrorOf(status, answer);
      this.hostErrors.push(error);
      throw error;
    }
    return answer;
  }

  /** Has the host log this under the object's name, at once, since the turn may never end. */
  print(text: string): void {
    this.#exchange(["print", text]);
  }

  #exchange(request: Field[]): string[] {
    if (this.isInBatch) {
      throw this.fail(
        new Error("this run needs the host, and will be repeated in the call's turn"),
      );
    }
    toHost.add(request);
    try {
      toHost.send();
      return fromHost.receive();
    } catch (error) {
      // The stack has overflowed, and it is not known what the host has seen.
      this.failure ??= { error };
      this.isTorn = true;
      throw error;
    }
  }

  /** A cell's value, or a log's size. */
  read(field: string): string {
    const text = this.#texts.get(field) ?? this.ask("read", field)[0]!;
    this.#texts.set(field, text);
    return text;
  }

  writeCell(field: string, text: string): void {
    this.tell("cell.set", field, text);
    this.#texts.set(field, text);
  }

  /** Returns the entry's index. */
  appendToLog(field: string, keep: number, text: string): number {
    const index = Number(this.read(field));
    this.tell("log.append", field, keep, text);
    this.#texts.set(field, String(index + 1));
    return index;
  }

  openSockets(): string[] {
    const ids = this.read(OPEN_SOCKETS);
    return ids === "" ? [] : ids.split(",");
  }

  /** For a request after which only the host knows which sockets are open. */
  closeSocket(...request: Field[]): void {
    this.#texts.delete(OPEN_SOCKETS);
    this.tell(...request);
  }

  deleteObject(): void {
    this.#texts.clear();
    this.tell("deleteObject");
  }

  /** A run that has failed gets nothing more. */
  throwIfFailed(): void {
    if (this.failure) {
      this.#firstRetryMillis ??= performance.now();
      if (performance.now() - this.#firstRetryMillis > MOST_MILLIS_AFTER_FAILURE) {
        this.cutOff();
      }
      throw this.failure.error;
    }
  }

  /** Returns the error, for the caller to throw. */
  fail<E>(error: E): E {
    this.failure ??= { error };
    this.onFailure?.();
    return error;
  }
}

function hostErrorOf(status: string | undefined, [code = "", message = "", more = ""]: string[]) {
  if (status === "sqlError") {
    return new SqlError(Number(code), message, more);
  } else if (status === "callFailed") {
    return new CallFailed(code, message);
  }
  const data = more ? (parseJson(more) as Json) : undefined;
  return code ? new Rejected(code, message, data) : new Rejected(message);
}

/** The turn in which the calling code runs, if that is a turn of this instance, and is not over. */
export function turnOf(owner: Owner): Turn {
  const turn = turns.getStore();
  if (turn?.owner !== owner) {
    owner.isSpoiled = true;
    throw new Violation("an object's state may be used only in its own turn");
  } else if (!turn.isOpen) {
    owner.isSpoiled = true;
    throw turn.fail(
      new Violation("the object was used after its turn ended; is an await missing?"),
    );
  }
  turn.throwIfFailed();
  return turn;
}

export function claimOwner(): Owner {
  const turn = turns.getStore();
  if (!turn?.takeOffer()) {
    throw new Violation("only Tenure constructs a DurableObject, when it is called");
  }
  return turn.owner;
}
