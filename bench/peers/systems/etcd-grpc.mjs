// The same etcd through its native interface, which spares it the gateway. The two messages are
// small enough to handle here, and a gRPC library would make the client the bottleneck.
import http2 from "node:http2";

export { start, WARM_UP_SECONDS } from "./etcd.mjs";

export const CLIENTS = { zipf: 1024, hot: 1024 };

const HEADERS = {
  ":method": "POST",
  ":path": "/etcdserverpb.KV/Put",
  "content-type": "application/grpc",
};
const FRAME_HEAD_BYTES = 5;
const VALUE_1_WITH_PREV_KV = "\x12\x011\x20\x01";
const PREV_KV_FIELD = 2;
const VERSION_FIELD = 4;

let session;

/** A thread's clients share one HTTP/2 connection, as those of etcd's own library do. */
export function connect(port) {
  session ??= http2.connect(`http://127.0.0.1:${port}`, { peerMaxConcurrentStreams: 10_000 });
  return { post };
}

function post(frame) {
  return new Promise((resolve) => {
    const chunks = [];
    const finish = () => resolve({ status: chunks.length ? 200 : 0, body: Buffer.concat(chunks) });
    session
      .request(HEADERS)
      .on("data", (chunk) => chunks.push(chunk))
      .on("error", finish)
      .on("end", finish)
      .end(frame);
  });
}

export function add(name) {
  const message = `\x0a${String.fromCharCode(name.length)}${name}${VALUE_1_WITH_PREV_KV}`;
  return Buffer.from(`\0\0\0\0${String.fromCharCode(message.length)}${message}`, "latin1");
}

export function valueIn(frame) {
  const previous = fieldOf(frame.subarray(FRAME_HEAD_BYTES), PREV_KV_FIELD);
  return (previous ? fieldOf(previous, VERSION_FIELD) : 0) + 1;
}

/** Reads a protobuf message whose fields are all numbers or bytes. */
function fieldOf(message, wanted) {
  let at = 0;
  const varint = () =>
    message[at++] < 128 ? message[at - 1] : message[at - 1] - 128 + 128 * varint();
  while (at < message.length) {
    const [tag, number] = [varint(), varint()];
    const value = (tag & 7) === 0 ? number : message.subarray(at, (at += number));
    if (tag >> 3 === wanted) return value;
  }
}
