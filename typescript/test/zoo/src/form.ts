import { DurableObject, type Integer, type Json, readOnly, typeName } from "tenure-objects";
import * as Y from "yjs";
import { z } from "zod";

type Shape = { kind: "dot"; at: [number, number] } | { kind: "label"; text: string };

interface Tree {
  children: Tree[];
}

const greeting = await Promise.resolve("hello");

/** Arguments, libraries and the web's APIs. */
@typeName("questionnaire")
export class Form extends DurableObject {
  @readOnly
  echo(args: {
    text?: string;
    count?: Integer;
    ratio?: number;
    large?: bigint;
    size?: "small" | "big";
    shapes?: Shape[];
    tree?: Tree;
    nullable?: string | null;
    any?: Json;
    byId?: Record<number, string>;
  }) {
    return args;
  }

  sum({ bytes }: { bytes: Uint8Array }) {
    return bytes.reduce((sum, byte) => sum + byte, 0);
  }

  offer(): { text: string } | { text: string; price: bigint } {
    return { text: "vase", price: 5n };
  }

  typeOfOthersPrice(): string {
    const offer = this.object(Form, "other").call("offer");
    return "price" in offer ? typeof offer.price : "absent";
  }

  async useLibraries({ email }: { email: string }) {
    const [original, copy] = [new Y.Doc(), new Y.Doc()];
    original.getText().insert(0, greeting);
    Y.applyUpdate(copy, Y.encodeStateAsUpdate(original));
    const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(email));
    await new Promise((resolve) => setTimeout(resolve, 1));
    return {
      isEmail: z.email().safeParse(email).success,
      text: copy.getText().toString(),
      digestBytes: digest.byteLength,
      query: new URLSearchParams(structuredClone({ email })).toString(),
    };
  }

  whoAndWhen() {
    const { name } = this;
    const settings = [this.config("colour"), this.config("size", "usual")];
    return { name, caller: this.caller(), now: this.now().toISOString(), settings };
  }

  protected hidden() {
    return this.secret();
  }

  private secret() {
    return "secret";
  }
}
