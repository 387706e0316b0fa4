import { type ChildProcessByStdio, spawn } from "node:child_process";
import { createInterface } from "node:readline";
import type { Readable, Writable } from "node:stream";
import { Rejected } from "../errors.js";
import type { Json } from "../types.js";
import { fromStored, parseJson } from "../values/decode.js";
import { toSent, toStored, UNCHECKED } from "../values/encode.js";

/** An object's code has failed, or a call's arguments do not fit. Its host prints the stack trace. */
export class ObjectFailed extends Error {
  override readonly name = "ObjectFailed";
}

interface Answer {
  value?: unknown;
  failure?: string;
  rejection?: string;
  code?: string;
  data?: string;
  /** In place of an answer, the host asks for the test's stand-in for this effect to be run. */
  standIn?: string;
  input?: string;
}

/** A real host in a process of its own: Java's `ScriptTestHost`. It takes one order at a time. */
export class TestHost {
  readonly standIns = new Map<string, (input: any) => unknown>();
  readonly #process: ChildProcessByStdio<Writable, Readable, null>;
  readonly #lines: AsyncIterator<string>;
  #lastOrder: Promise<unknown> = Promise.resolve();
  #whyEnded = "the test's host has ended";

  constructor(command: string) {
    this.#process = spawn(command, ["test-host"], { stdio: ["pipe", "pipe", "inherit"] });
    this.#process.on("error", ({ message }) => {
      this.#whyEnded = `cannot run the tenure command (${message}). Set TENURE to its path`;
    });
    this.#process.stdin.on("error", () => {});
    this.#lines = createInterface({ input: this.#process.stdout })[Symbol.asyncIterator]();
  }

  async order<T>(order: object): Promise<T> {
    const exchange = this.#lastOrder.then(() => this.#exchange(order));
    this.#lastOrder = exchange.catch(() => {});
    const { value, failure, rejection, code, data } = await exchange;
    if (rejection !== undefined) {
      const given = (parseJson(data!) as Json) ?? undefined;
      throw code ? new Rejected(code, rejection, given) : new Rejected(rejection);
    } else if (failure !== undefined) {
      throw new ObjectFailed(failure);
    }
    return value as T;
  }

  stop(): void {
    this.#process.kill("SIGKILL");
  }

  async #exchange(message: object): Promise<Answer> {
    this.#process.stdin.write(`${JSON.stringify(message)}\n`);
    const line = await this.#lines.next();
    if (line.done) {
      throw new Error(this.#whyEnded);
    }
    const answer = JSON.parse(line.value) as Answer;
    return answer.standIn === undefined ? answer : this.#exchange(await this.#standIn(answer));
  }

  async #standIn({ standIn, input }: Answer): Promise<Answer> {
    try {
      const value = await this.standIns.get(standIn!)!(fromStored(input!));
      return { value: toStored(value, "the effect's result", UNCHECKED) };
    } catch (error) {
      if (!(error instanceof Rejected)) {
        return { failure: String(error) };
      }
      const data = toSent(error.data ?? null, "a rejection's data");
      return { rejection: error.message, code: error.code ?? "", data };
    }
  }
}
