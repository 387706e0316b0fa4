// SecureClientsTest runs this against an edge that demands TLS and tokens.
import assert from "node:assert/strict";
import { createHmac, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as Y from "yjs";
import { Tenure } from "../../../clients/typescript/dist/index.js";
import { PROVIDERS, join, synced, until } from "./yjs-room.js";

const edge = process.env.EDGE;
const [secret] = readFileSync(process.env.SECRET_FILE, "utf8").split("\n");

function tokenFor(scope, seconds = 3600) {
  const claims = { sub: "ada", scope, exp: Math.floor(Date.now() / 1000) + seconds };
  const encode = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");
  const unsigned = `${encode({ alg: "HS256" })}.${encode(claims)}`;
  return `${unsigned}.${createHmac("sha256", secret).update(unsigned).digest("base64url")}`;
}

test("a subscription outlives its tokens, and one without a token is refused", async () => {
  const room = randomUUID();
  const tenure = new Tenure({ edges: edge, token: () => tokenFor("write:chat/*", 4) });
  const chat = tenure.object("chat", room);
  const [heard, posted] = [[], []];
  let connections = 0;
  const subscription = chat.subscribe({
    after: 0,
    onEvent: (_, seq) => heard.push(seq),
    onConnection: (url) => (connections += url ? 1 : 0),
  });

  await until("a second connection", async () => {
    posted.push((await chat.call("post", { text: "x" })).seq);
    return connections >= 2;
  });
  await until("every post", () => heard.length >= posted.length);
  subscription.close();

  assert.deepEqual(heard, posted);
  const stranger = new Tenure({ edges: edge }).object("chat", room);
  await assert.rejects(stranger.subscribe({}).closed, { code: "unauthenticated" });
});

test("in a Yjs room a reader can follow but not write, and a stranger cannot enter", async (t) => {
  const room = randomUUID();
  const enter = (scope, doc = new Y.Doc()) => {
    const client = join(edge, room, doc, scope ? { access_token: tokenFor(scope) } : {});
    t.after(client.leave);
    return Object.assign(client, { text: doc.getText("text") });
  };
  const [writer, stranger, watcher] = [enter("write:yjs/*"), enter(), enter("read:yjs/*")];
  writer.text.insert(0, "my secret");
  writer.text.delete(0, 3);
  await until("the text", () => watcher.text.toString() === "secret");

  // This one knows of a deletion, and so repeats it in its handshake.
  const copy = new Y.Doc();
  Y.applyUpdate(copy, Y.encodeStateAsUpdate(writer.doc));
  const reader = enter("read:yjs/*", copy);
  await synced(reader);
  writer.text.insert(6, "s");
  await until("the next edit", () => reader.text.toString() === "secrets");
  assert.deepEqual(reader.seen.closeCodes, []);
  reader.text.insert(0, "no ");
  await until("the refusal", () => reader.seen.closeCodes.length > 0);

  assert.deepEqual(reader.seen.closeCodes, [4403]);
  const late = enter("read:yjs/*");
  await synced(late);
  assert.equal(late.text.toString(), "secrets");
  assert.equal(stranger.seen.connections, 0);
});

test("a Yjs editor whose token expired offline renews it, and its edits are saved", async (t) => {
  const editWith = async (Provider) => {
    const room = `Saved? ${randomUUID()}`;
    const params = { access_token: tokenFor("write:yjs/*", -3600) };
    const editor = join(edge, room, new Y.Doc(), params, Provider);
    const reader = join(edge, room, new Y.Doc(), { access_token: tokenFor("read:yjs/*") });
    t.after(editor.leave);
    t.after(reader.leave);
    editor.doc.getText("text").insert(0, "written offline");
    // As in docs/yjs.md.
    editor.provider.on("connection-close", async (event) => {
      if (event?.code === 4401) {
        editor.provider.params.access_token = await Promise.resolve(tokenFor("write:yjs/*"));
        editor.provider.connect();
      }
    });

    await until("the edit", () => reader.doc.getText("text").toString() === "written offline");
    assert.deepEqual(editor.seen.closeCodes, [4401]);
  };
  await Promise.all(Object.values(PROVIDERS).map(editWith));
});
