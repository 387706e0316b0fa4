import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { afterAll, beforeAll, beforeEach } from "vitest";
import { build } from "../build/build.js";
import { settingsOf } from "../build/project.js";
import type { Effect } from "../effects.js";
import type { DurableObject } from "../object.js";
import type { AnyMethods, Json } from "../types.js";
import { TestHost } from "./host.js";
import { membersAsJson, type Started, TestObject } from "./test-object.js";

export { ObjectFailed } from "./host.js";
export type { TestRawSocket } from "./raw-socket.js";
export type { TestObject, TestSocket } from "./test-object.js";

/** In a checkout of Tenure, the command may have to build it first. */
const START_TIMEOUT_MS = 300_000;

export interface TestOptions {
  /** What objects get from `config`, in every test. */
  config?: Record<string, string>;
  /** Jars with Java types that the project's objects call. */
  jars?: string[];
  /** The project's folder. By default it is the working directory. */
  folder?: string;
}

/**
 * Builds the project, and runs its objects on a real host for the tests of this file. Call it at the
 * top of the file. Each test starts with no objects, and with the clock at 2030-01-01T00:00Z.
 *
 * **Every turn and every effect is run twice, on purpose,** and only the second run counts. A cluster
 * does that only now and then. It exposes code that keeps its state in plain fields, or that acts on
 * the outside world from inside a turn.
 */
export function setUpTenure({
  config = {},
  jars = [],
  folder = ".",
}: TestOptions = {}): TestTenure {
  const project = path.resolve(folder);
  let host: TestHost | undefined;
  let started: Started | undefined;

  beforeAll(async () => {
    host = new TestHost(commandFor(project));
    const scratch = mkdtempSync(path.join(tmpdir(), "tenure-test-"));
    try {
      const output = path.join(scratch, "objects.zip");
      const manifest = await build(project, output);
      await host.order({ do: "load", files: [output, ...jars.map((jar) => path.resolve(jar))] });
      started = { host, manifest };
    } finally {
      rmSync(scratch, { recursive: true });
    }
  }, START_TIMEOUT_MS);
  beforeEach(async () => {
    host!.standIns.clear();
    await host!.order({ do: "reset" });
    await host!.order({ do: "config", values: config });
  }, START_TIMEOUT_MS);
  afterAll(() => host?.stop());

  return new TestTenure(() => {
    if (started === undefined) {
      throw new Error("objects can be used only inside a test, or in beforeEach");
    }
    return started;
  });
}

/** A project remembers the command that made it, which another machine may have elsewhere. */
function commandFor(project: string): string {
  const remembered = path.resolve(project, settingsOf(project).command);
  return process.env.TENURE || (existsSync(remembered) ? remembered : "tenure");
}

/** The cluster of one test. Its settings end with that test. */
export class TestTenure {
  readonly #started: () => Started;

  /** Use `setUpTenure`. */
  constructor(started: () => Started) {
    this.#started = started;
  }

  /** The object of this class and name, which exists from its first use. */
  object<T extends DurableObject>(type: new () => T, name: string): TestObject<T>;
  /** The same, by the name that clients use for the type. */
  object<Methods = AnyMethods>(type: string, name: string): TestObject<Methods>;
  object(type: string | { name: string }, name: string): TestObject<unknown> {
    return new TestObject(this.#started, type, name);
  }

  /**
   * Delivers all messages and runs all effects, those that follow from them included. Until then they
   * wait. A failure for which the object has no hook is thrown as an `ObjectFailed`.
   */
  async settle(): Promise<void> {
    await this.#order({ do: "settle" });
  }

  /** Moves the clock forward. On the way it runs each alarm at its time, and settles. */
  async advance(millis: number): Promise<void> {
    await this.#order({ do: "advance", millis });
  }

  /** Sets the clock, and runs no alarms. */
  async setTime(time: Date): Promise<void> {
    await this.#order({ do: "setTime", millis: time.getTime() });
  }

  /** What objects get from `now()`. The clock stands still. */
  async now(): Promise<Date> {
    return new Date(await this.#order({ do: "now" }));
  }

  /** Sets what objects get from `config(name)`. */
  async config(name: string, value: string): Promise<void> {
    await this.#order({ do: "config", values: { [name]: value } });
  }

  /** Later calls are made as this subject, with these further claims. At first there is no caller. */
  async callAs(subject: string, claims: Record<string, Json> = {}): Promise<void> {
    await this.#order({ do: "callAs", subject, claims: membersAsJson(claims) });
  }

  /** Sets how often each turn is run. With 1, an instance and its plain fields last between turns. */
  async runsPerTurn(runs: number): Promise<void> {
    await this.#order({ do: "runsPerTurn", runs });
  }

  /** Runs this function, once, in place of each such effect. It must not call objects. */
  async replaceEffect<Input, Value>(
    effect: Effect<Input, Value>,
    standIn: (input: Input) => NoInfer<Value> | Promise<NoInfer<Value>>,
  ): Promise<void> {
    this.#started().host.standIns.set(effect.name, standIn);
    await this.#order({ do: "replaceEffect", name: effect.name });
  }

  #order(order: object): Promise<number> {
    return this.#started().host.order(order);
  }
}
