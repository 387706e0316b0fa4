import { openRawSocket, type TestRawSocket } from "./raw-socket.js";
import type { Manifest } from "../manifest.js";
import type { ArgumentsOf, EventOf, MethodName, ResultOf } from "../types.js";
import { parseJson, parseJsonOrBytes } from "../values/decode.js";
import { toSent } from "../values/encode.js";
import { Schemas } from "../values/schema.js";
import { bytesOf, textOf } from "../worker/text-headers.js";
import type { TestHost } from "./host.js";

/** What exists only once the test file's host has started. */
export interface Started {
  readonly host: TestHost;
  readonly manifest: Manifest;
}

/** A socket that a test has opened on an object. */
export interface TestSocket<Methods> {
  readonly id: string;
  /** Makes a call on this socket. */
  call: TestObject<Methods>["call"];
  /** All that the object has sent to this socket with `sendTo`, oldest first. */
  messages(): Promise<unknown[]>;
  /** Sends an update to a `YjsRoom`, as an editor does. One that is refused closes the socket. */
  sendYjsUpdate(update: Uint8Array): Promise<void>;
  /** False once the test or the object has closed it. */
  isOpen(): Promise<boolean>;
  close(): Promise<void>;
}

/**
 * One object under test. Arguments and results pass through JSON, as they do for a real caller. A
 * call that the object refuses throws its `Rejected`, and one whose code fails an `ObjectFailed`.
 */
export class TestObject<Methods> {
  readonly #started: () => Started;
  readonly #type: string | { name: string };
  readonly #name: string;

  /** Use `TestTenure.object`. */
  constructor(started: () => Started, type: string | { name: string }, name: string) {
    this.#started = started;
    this.#type = type;
    this.#name = name;
  }

  call<Name extends MethodName<Methods>>(
    method: Name,
    ...[args]: ArgumentsOf<Methods[Name]>
  ): Promise<ResultOf<Methods[Name]>> {
    return this.#call(method, args, {});
  }

  /** The same, but the owner crashes before it saves the turn, and the call is retried at the next. */
  crashOwnerDuring<Name extends MethodName<Methods>>(
    method: Name,
    ...[args]: ArgumentsOf<Methods[Name]>
  ): Promise<ResultOf<Methods[Name]>> {
    return this.#call(method, args, { crashes: true });
  }

  /** The same, as if another object called. That is "type/name", and may use internal methods. */
  callFrom<Name extends MethodName<Methods>>(
    from: string,
    method: Name,
    ...[args]: ArgumentsOf<Methods[Name]>
  ): Promise<ResultOf<Methods[Name]>> {
    return this.#call(method, args, { from });
  }

  /** Sends a request to the object's `onRequest`. An `anonymous` one reaches only public paths. */
  async fetch(target: string, init: RequestInit & { anonymous?: boolean } = {}): Promise<Response> {
    const request = new Request("http://object", init);
    const [path, ...query] = target.split("?");
    const { status, headers, body } = await this.#order<{
      status: number;
      headers: [string, string][];
      body: string;
    }>({
      do: "fetch",
      method: request.method,
      path,
      query: query.join("?"),
      headers: Object.fromEntries([...request.headers].map((pair) => pair.map(textOf))),
      body: Buffer.from(await request.arrayBuffer()).toString("base64"),
      anonymous: init.anonymous ?? false,
    });
    return new Response(body === "" ? null : Buffer.from(body, "base64"), {
      status,
      headers: headers.map((pair) => pair.map(bytesOf)),
    });
  }

  /** Ends the object's owner between two calls. The next one has only the durable state. */
  async crashOwner(): Promise<void> {
    await this.#order({ do: "crashOwner" });
  }

  /** All the events that the object has emitted, oldest first. */
  async events(): Promise<EventOf<Methods>[]> {
    return (await this.#order<string[]>({ do: "events" })).map(
      parseJsonOrBytes,
    ) as EventOf<Methods>[];
  }

  /** What a new editor of a `YjsRoom` would get, as one update. */
  async yjsDocument(): Promise<Uint8Array> {
    return new Uint8Array(Buffer.from(await this.#order<string>({ do: "yjsDocument" }), "base64"));
  }

  /** Opens a socket. The parameters go to `onConnect`, which may refuse it with a `Rejected`. */
  async connect(parameters: Record<string, string> = {}): Promise<TestSocket<Methods>> {
    const socket = await this.#order<string>({ do: "connect", parameters });
    return {
      id: socket,
      call: (method, ...[args]) => this.#call(method, args, { socket }),
      messages: async () =>
        (await this.#order<string[]>({ do: "messages", socket })).map(parseJsonOrBytes),
      sendYjsUpdate: async (bytes) => {
        const update = Buffer.from(bytes).toString("base64");
        await this.#order({ do: "sendYjsUpdate", socket, update });
      },
      isOpen: () => this.#order({ do: "isOpen", socket }),
      close: async () => void (await this.#order({ do: "disconnect", socket })),
    };
  }

  /**
   * Opens a raw socket, which the object may refuse with a `Rejected`.
   *
   * @param target the path after the object's name, and perhaps a query, as in "/sync?user=ann"
   */
  async connectRaw(
    target = "/",
    options: { headers?: Record<string, string>; subprotocols?: string[] } = {},
  ): Promise<TestRawSocket> {
    const { headers = {}, subprotocols = [] } = options;
    const socket = await this.#order<string>({ do: "connectRaw", target, headers, subprotocols });
    return openRawSocket(socket, (order) => this.#order({ ...order, socket }));
  }

  async #call<Result>(method: string, args: unknown, how: object): Promise<Result> {
    const bytes = Object.entries(args ?? {}).flatMap(([name, value]) =>
      value instanceof Uint8Array ? name : [],
    );
    const order = { do: "call", method, arguments: membersAsJson(args ?? {}), bytes, ...how };
    const result = parseJson(await this.#order(order));
    const { types, definitions } = this.#started().manifest;
    const schema = types[this.#typeName()]?.methods[method]?.result ?? {};
    try {
      return new Schemas(definitions).readResult(schema, result) as Result;
    } catch {
      // The method has not kept to its type. A client would get the result as it is, too.
      return result as Result;
    }
  }

  #order<T>(order: object): Promise<T> {
    return this.#started().host.order({ ...order, type: this.#typeName(), object: this.#name });
  }

  #typeName(): string {
    if (typeof this.#type === "string") {
      return this.#type;
    }
    const given = this.#type.name;
    // esbuild puts an underscore before the name of a class that refers to itself.
    const names = Object.entries(this.#started().manifest.types)
      .filter(([, { className }]) => given === className || given === `_${className}`)
      .map(([name]) => name);
    if (names.length !== 1) {
      throw new Error(`the entry module exports ${names.length} classes that are named ${given}`);
    }
    return names[0]!;
  }
}

export function membersAsJson(members: object): Record<string, string> {
  return Object.fromEntries(
    Object.entries(members)
      .filter(([, value]) => value !== undefined)
      .map(([name, value]) => [name, toSent(value, `'${name}'`, true)]),
  );
}
