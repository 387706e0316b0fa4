// Tenure through HTTP/2, as behind a proxy. A thread's clients share a connection to each edge.
import http2 from "node:http2";
import * as tenure from "./tenure.mjs";

export { start, WARM_UP_SECONDS, valueIn } from "./tenure.mjs";

export const CLIENTS = { zipf: 1024, hot: 768 };

const sessions = new Map();

export function connect(port) {
  if (!sessions.has(port)) sessions.set(port, http2.connect(`http://127.0.0.1:${port}`));
  return { post: (request) => post(sessions.get(port), request) };
}

function post(session, { headers, body }) {
  return new Promise((resolve) => {
    const answer = { status: 0, body: "" };
    session
      .request(headers)
      .setEncoding("latin1")
      .on("response", (head) => (answer.status = head[":status"]))
      .on("data", (text) => (answer.body += text))
      .on("error", () => resolve({ status: 0 }))
      .on("end", () => resolve(answer))
      .end(body);
  });
}

export function add(name) {
  const { path, body } = tenure.add(name);
  const headers = {
    ":method": "POST",
    ":path": path,
    "content-type": "application/json",
    "idempotency-key": tenure.uuid7(),
  };
  return { headers, body };
}
