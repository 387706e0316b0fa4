// StreamsTest runs this, and ends the edge once it has printed "reading". It reads two endless
// bodies, and demands that neither passes for whole.
//   node lost-edge.js URL
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect as connectHttp2 } from "node:http2";
import { connect } from "node:net";

const url = new URL(process.argv[2]);
const path = url.pathname + url.search;

const overHttp10 = connect(url.port, url.hostname);
overHttp10.write(`POST ${path} HTTP/1.0\r\nHost: ${url.host}\r\nContent-Length: 0\r\n\r\n`);
const session = connectHttp2(url.origin).on("error", () => {});
const overHttp2 = session.request({ ":method": "POST", ":path": path }).end();

const endingOf = (body) =>
  new Promise((resolve) => {
    body.on("error", () => resolve("an error"));
    body.on("close", () => resolve("no error"));
  });
const endings = Promise.all([overHttp10, overHttp2].map(endingOf));
await Promise.all([overHttp10, overHttp2].map((body) => once(body, "data")));
[overHttp10, overHttp2].forEach((body) => body.resume());
console.log("reading");
assert.deepEqual(await endings, ["an error", "an error"]);
process.exit(0);
