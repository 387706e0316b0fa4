/** A raw socket that a test has opened on an object. */
export interface TestRawSocket {
  readonly id: string;
  /** The one that was agreed on, or "". */
  readonly subprotocol: string;
  /** Has `onText` or `onBytes` run. If that throws, the socket is closed, and this throws too. */
  send(message: string | Uint8Array): Promise<void>;
  /** All that it has received, oldest first. */
  messages(): Promise<(string | Uint8Array)[]>;
  /** Why it has been closed, or undefined while it is open. */
  closing(): Promise<{ code: number; reason: string } | undefined>;
  /** Closes it as its client would. */
  close(code?: number, reason?: string): Promise<void>;
}

interface Description {
  subprotocol: string;
  messages: (string | { bytes: string })[];
  /** It is 0 while the socket is open. */
  code: number;
  reason: string;
}

export async function openRawSocket(
  id: string,
  order: (order: object) => Promise<unknown>,
): Promise<TestRawSocket> {
  const describe = () => order({ do: "describeRaw" }) as Promise<Description>;
  return {
    id,
    subprotocol: (await describe()).subprotocol,
    async send(message) {
      const content =
        typeof message === "string"
          ? { text: message }
          : { bytes: Buffer.from(message).toString("base64") };
      await order({ do: "sendRaw", ...content });
    },
    messages: async () =>
      (await describe()).messages.map((message) =>
        typeof message === "string"
          ? message
          : new Uint8Array(Buffer.from(message.bytes, "base64")),
      ),
    async closing() {
      const { code, reason } = await describe();
      return code === 0 ? undefined : { code, reason };
    },
    close: async (code = 1000, reason = "") => void (await order({ do: "closeRaw", code, reason })),
  };
}
