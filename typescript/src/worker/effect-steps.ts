import { Violation } from "../errors.js";
import { fromStored } from "../values/decode.js";
import { toStored } from "../values/encode.js";
import type { Field } from "./frames.js";

/** The steps of one run of an effect. The host keeps their results. */
export class EffectSteps {
  readonly #names = new Set<string>();
  readonly #awaited = new Map<string, (saved: string | undefined) => void>();

  /** One step is looked for at a time, so that the host holds only one result for this run. */
  #lastSearch: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly tellHost: (...fields: Field[]) => void,
    private readonly signal: AbortSignal,
  ) {
    signal.addEventListener("abort", () => this.#awaited.forEach((wake) => wake(undefined)));
  }

  /** The first run gets a copy too, so that it sees just what a later one would. */
  async run<T>(name: string, work: () => T | Promise<T>): Promise<T> {
    if (typeof name !== "string" || !name.isWellFormed()) {
      throw new Violation("a step's name must be text");
    } else if (this.#names.has(name)) {
      throw new Violation(`two steps are named '${name}'; in a loop, put a number in the name`);
    }
    this.#names.add(name);
    const search = this.#lastSearch.then(() => this.#ask("findStep", name));
    this.#lastSearch = search;
    let result = await search;
    if (result === undefined) {
      result = toStored(await this.#attempt(name, work), `the result of the step '${name}'`);
      await this.#ask("saveStep", name, result);
    }
    return fromStored(result) as T;
  }

  answered(name: string, saved: string | undefined): void {
    this.#awaited.get(name)?.(saved);
    this.#awaited.delete(name);
  }

  async #attempt<T>(name: string, work: () => T | Promise<T>): Promise<T> {
    try {
      return await work();
    } catch (error) {
      // The effect may try the step again.
      this.#names.delete(name);
      throw error;
    }
  }

  async #ask(question: string, name: string, ...more: Field[]): Promise<string | undefined> {
    this.signal.throwIfAborted();
    this.tellHost(question, name, ...more);
    const saved = await new Promise<string | undefined>((wake) => this.#awaited.set(name, wake));
    this.signal.throwIfAborted();
    return saved;
  }
}
