import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { WebSocketServer } from "ws";

export const ok = (value) => (response) => response.end(JSON.stringify(value));
export const hangUp = (response) => response.destroy();
export const silence = () => {};
export const problem =
  (status, code, applied, headers = {}) =>
  (response) => {
    const retryable = [429, 503, 504].includes(status);
    response.writeHead(status, headers);
    response.end(JSON.stringify({ status, code, detail: "scripted", retryable, applied }));
  };

/** A server that gives these answers in turn, repeats the last, and notes what it was asked. */
export async function scriptedEdge(t, ...answers) {
  const requests = [];
  const server = createServer(async (request, response) => {
    const { method, url, headers } = request;
    const body = await text(request);
    requests.push({ method, url, body, key: headers["idempotency-key"], headers });
    (answers.length > 1 ? answers.shift() : answers[0])(response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${server.address().port}`, requests, server };
}

/** An edge that hands each new socket to the next script. */
export async function socketEdge(t, ...scripts) {
  const edge = await scriptedEdge(t, problem(404, "unknown_method", "no"));
  const sockets = new WebSocketServer({ server: edge.server });
  const urls = [];
  sockets.on("connection", (socket, request) => {
    urls.push(request.url);
    t.after(() => socket.terminate());
    scripts.shift()?.((frame) => socket.send(JSON.stringify(frame)), socket, request);
  });
  return { url: edge.url, urls, server: edge.server };
}

/** Nothing listens here: the port is below those that are handed out, and is not a service's. */
export const DEAD_EDGE = "http://127.0.0.1:4";
