// SurroundingsTest runs this against a cluster with TLS and tokens. The shell's commands stand for
// the Java client, on which they are built.
// Usage: EDGES=URL,URL,URL CERTIFICATES=DIR TENURE_TOKEN=… TENURE_CA=FILE node nginx.test.js
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text as textOf } from "node:stream/consumers";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import WebSocket from "ws";
import { Tenure } from "../../../clients/typescript/dist/index.js";
import { startNginx } from "./nginx.js";

const { EDGES, CERTIFICATES, TENURE_TOKEN } = process.env;
const TENURE = fileURLToPath(new URL("../../../tenure", import.meta.url));
const cluster = { edges: EDGES.split(","), certificates: CERTIFICATES };
const clientAt = (edges) => new Tenure({ edges, token: TENURE_TOKEN });

/** A proxy that normalises paths takes each of these names for the last argument. */
const lookAlikesOf = (name) => [`/${name}`, `${name}/`, `./${name}`, `ann/../${name}`];

function shell(...words) {
  return new Promise((resolve) => {
    execFile(TENURE, words, (error, out, err) =>
      resolve({ status: error?.code ?? 0, said: out + err }),
    );
  });
}

function firstEventOf(object) {
  return new Promise((resolve, reject) => {
    const subscription = object.subscribe({
      after: 0,
      onEvent(data) {
        subscription.close();
        resolve(data);
      },
    });
    subscription.closed.catch(reject);
    // A subscription that goes on trying would keep this process alive after its test has failed.
    AbortSignal.timeout(200_000).addEventListener("abort", () => subscription.close());
  });
}

/** A socket that sends nothing of its own, as a page's plain WebSocket does. */
async function listener(t, proxy, target) {
  const socket = new WebSocket(`${proxy}/v1/objects/${target}`, [
    "tenure",
    `bearer.${TENURE_TOKEN}`,
  ]);
  const frames = [];
  socket.on("message", (text) => frames.push(JSON.parse(text)));
  t.after(() => socket.terminate());
  await once(socket, "message");
  return { socket, frames };
}

async function until(t, isSo) {
  while (!isSo()) {
    await setTimeout(100, undefined, { signal: t.signal });
  }
}

/** An edge that this function plays. */
async function edgeOf(t, answer) {
  const [key, cert] = ["tls.key", "tls.crt"].map((name) => readFileSync(`${CERTIFICATES}/${name}`));
  const server = createServer({ key, cert }, answer).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return { server, url: `https://127.0.0.1:${server.address().port}` };
}

/** nginx in front of a dead edge and two that this function plays. Returns nginx's URL. */
async function proxyOf(t, answer) {
  const { url: edge } = await edgeOf(t, answer);
  return startNginx(t, { ...cluster, edges: ["https://127.0.0.1:4", edge, edge] });
}

describe("behind nginx", { concurrency: true, timeout: 200_000 }, () => {
  test("a quiet socket outlasts nginx's timeout of a minute", async (t) => {
    const proxy = await startNginx(t, cluster);
    const { socket, frames } = await listener(t, proxy, "chat/quiet");

    await setTimeout(102_000);

    assert.equal(socket.readyState, WebSocket.OPEN);
    await clientAt(proxy).object("chat", "quiet").call("post", { text: "late" });
    await until(t, () => frames.at(-1).data?.text === "late");
  });

  test("a viewer that answers nothing is gone within two minutes", async (t) => {
    const proxy = await startNginx(t, cluster);
    const { frames } = await listener(t, proxy, "chat/viewed?presence");
    const vanishing = await listener(t, proxy, "chat/viewed?presence");
    await until(t, () => frames.at(-1).count === 2);

    vanishing.socket.pause();
    const vanishedMs = performance.now();
    await until(t, () => frames.at(-1).count === 1);

    assert.ok(performance.now() - vanishedMs < 120_000);
  });

  test("every name reaches its own object, and the largest requests get through", async (t) => {
    const proxy = await startNginx(t, cluster);
    const tenure = clientAt(proxy);

    for (const name of ["eve", ...lookAlikesOf("eve"), "50% (é)?#;"]) {
      const chat = tenure.object("chat", name);
      assert.deepEqual(await chat.call("post", { text: name }), { seq: 1 });
      assert.equal((await firstEventOf(chat)).text, name);
    }
    const posted = await shell("call", "chat/ann/../eve", "post", "text=a", `--edge=${proxy}`);
    assert.deepEqual(JSON.parse(posted.said), { seq: 2 });

    const register = tenure.object("register", await tenure.newName());
    await register.call("set", { value: "x".repeat(1_000_000) });
    assert.equal((await register.read("get")).length, 1_000_000);
    await assert.rejects(register.call("set", { value: "x".repeat(1_100_000) }), {
      code: "too_large",
    });
    await assert.rejects(register.read("get", { long: "x".repeat(60_000) }), {
      code: "bad_request",
    });
    assert.equal(await tenure.generation(), 0);
    assert.equal((await fetch(`${proxy}/console`)).status, 404);
  });

  test("each path that the manual has for clients reaches an edge, and no other does", async (t) => {
    const proxy = await proxyOf(t, (_, response) => response.writeHead(204).end());
    const manual = readFileSync(new URL("../../../docs/openapi.yaml", import.meta.url), "utf8");
    const paths = [...manual.matchAll(/^ {2}(\/\S+):$/gm)].map((it) => it[1]);
    const isOperators = /^\/(v1\/admin\/|v1\/openapi.json$|metrics$|healthz$|readyz$)/;

    assert.ok(paths.includes("/v1/raw/{type}/{name}"));
    for (const path of paths) {
      const { status } = await fetch(proxy + path.replaceAll(/\{\w+}/g, "x"));
      assert.equal(status, isOperators.test(path) ? 404 : 204, path);
    }
  });

  test("a handler's streamed body outlasts a minute of silence", async (t) => {
    const proxy = await proxyOf(t, async (_, response) => {
      response.writeHead(200).write("first, ");
      await setTimeout(65_000);
      response.end("last");
    });

    const bodies = ["POST", "PUT"].map(async (method) => {
      return (await fetch(`${proxy}/v1/http/shop/x/report`, { method })).text();
    });

    assert.deepEqual(await Promise.all(bodies), ["first, last", "first, last"]);
  });

  test("a PUT passes a dead edge, but is never sent twice, and its failure harms nobody", async (t) => {
    const seen = [];
    const proxy = await proxyOf(t, async (request, response) => {
      seen.push(`${request.method} ${request.url} ${await textOf(request)}`);
      return request.url.endsWith("die") ? response.destroy() : response.end();
    });
    const expected = [];

    for (const [method, body] of [
      ["PUT", "body"],
      ["DELETE", ""],
    ]) {
      for (const last of ["die", "die", "die", "live", "live", "live"]) {
        const path = `/v1/http/a/b%2F/${last}`;
        const { status } = await fetch(proxy + path, { method, body });
        assert.equal(status, last === "die" ? 503 : 200);
        expected.push(`${method} ${path} ${body}`);
      }
    }

    assert.deepEqual(seen, expected);
  });

  test("soon after an edge has frozen, no call goes to it over a pooled connection", async (t) => {
    const frozen = await edgeOf(t, (_, response) => isFrozen || response.end());
    const sound = await edgeOf(t, (_, response) => response.end());
    let isFrozen = false;
    frozen.server.keepAliveTimeout = 0;
    const proxy = await startNginx(t, { ...cluster, edges: [frozen.url, sound.url, sound.url] });
    const post = () =>
      fetch(`${proxy}/v1/objects/a/b/c`, { method: "POST", signal: AbortSignal.timeout(30_000) });
    await Promise.all(Array.from({ length: 9 }, post));

    isFrozen = true;
    // It still takes connections, as the kernel does for a stopped process, but shakes no hands.
    frozen.server.removeAllListeners("connection").on("connection", (socket) => socket.resume());
    await setTimeout(5_000);

    for (let i = 0; i < 3; i++) {
      assert.equal((await post()).status, 200);
    }
  });

  test("an edge is down, and no log has a request's token", async (t) => {
    const folder = mkdtempSync(join(tmpdir(), "tenure-logs-"));
    t.after(() => rmSync(folder, { recursive: true }));
    const change = (text) =>
      `error_log ${folder}/error.log info;\n${text.replace("/var/log/nginx", folder)}`;
    const { url: edge } = await edgeOf(t, (_, response) => response.end());
    const edges = ["https://127.0.0.1:4", edge, edge];
    const proxy = await startNginx(t, { ...cluster, edges, change });
    const logOf = (name) => readFileSync(join(folder, name), "utf8");

    for (let i = 0; i < 3; i++) {
      assert.equal((await fetch(`${proxy}/yjs/notes?access_token=secret`)).status, 200);
    }
    await until(t, () => /"127\.0\.0\.1:4, .*"502, 200"/.test(logOf("tenure.log")));

    assert.doesNotMatch(logOf("error.log") + logOf("tenure.log"), /secret/);
  });

  test("a handler's longest headers get through, and no admin path does", async (t) => {
    const long = "x".repeat(16_000);
    const proxy = await proxyOf(t, (_, response) => response.writeHead(200, { long }).end());

    assert.equal((await fetch(`${proxy}/v1/http/a/b/`)).headers.get("long"), long);
    const admin = await fetch(`${proxy}/v1/admin/objects/a/..%2F..%2F..%2Fobjects%2Fb`);
    assert.equal(admin.status, 404);
  });

  test("if it normalises paths, no request reaches another object", async (t) => {
    const change = (text) =>
      text
        .replace(/location ~ \S+/, "location /api/")
        .replace("https://tenure_edges;", "https://tenure_edges/;");
    const proxy = `${await startNginx(t, { ...cluster, change })}/api`;
    const tenure = clientAt(proxy);
    const refusal = { name: "RefusedError", message: /a proxy has changed/ };
    await tenure.object("chat", "bob").call("post", { text: "mine" });

    for (const name of lookAlikesOf("bob")) {
      const chat = tenure.object("chat", name);
      await assert.rejects(chat.call("post", { text: name }), {
        ...refusal,
        name: "OutcomeUnknownError",
      });
      await assert.rejects(chat.read("history"), refusal);
      await assert.rejects(firstEventOf(chat), refusal);
    }
    for (const words of [
      ["call", "chat/ann/../bob", "post", "text=a"],
      ["watch", "chat//bob", "--after=0", "--count=1"],
    ]) {
      const { status, said } = await shell(...words, `--edge=${proxy}`);
      assert.match(said, refusal.message);
      assert.equal(status, words[0] === "call" ? 3 : 1);
    }

    assert.equal((await tenure.object("chat", "bob").read("history")).length, 1);
    const harmless = tenure.object("chat", "ann@example.org (é)+50%?");
    await harmless.call("post", { text: "whole" });
    assert.equal((await firstEventOf(harmless)).text, "whole");
  });

  test("if it is told to cache, it still repeats no read", async (t) => {
    const change = (text) =>
      `proxy_cache_path cache keys_zone=reads:1m; proxy_cache reads; proxy_cache_valid any 1h;\n${text}`;
    const counter = clientAt(await startNginx(t, { ...cluster, change })).object(
      "counter",
      "cached",
    );

    assert.equal(await counter.read("get"), 0);
    await counter.call("add", { by: 1 });

    assert.equal(await counter.read("get"), 1);
  });

  test("if it passes no upgrade on, a subscription ends and says so", async (t) => {
    const change = (text) => text.replace(/proxy_set_header (Upgrade|Connection) .*/g, "");
    const proxy = await startNginx(t, { ...cluster, change });

    await assert.rejects(firstEventOf(clientAt(proxy).object("chat", "plain")), {
      code: "no_websocket",
    });

    const { status, said } = await shell("watch", "chat/plain", `--edge=${proxy}`);
    assert.match(said, /proxy must pass on the headers Upgrade/);
    assert.equal(status, 1);
  });
});
