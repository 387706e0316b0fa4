import assert from "node:assert";
import { once } from "node:events";
import net from "node:net";

const [SYNC, STATE, MISSING_UPDATES, UPDATE] = [0, 0, 1, 2];
const [STRING, HAS_ORIGIN] = [4, 0x80];
const AUTHOR = 7;

/** Two sockets in one Yjs room. One appends letters, and the other must get each as it was sent. */
export class Editors {
  #writer;
  #reader;
  #clock = 0;

  static async open(port, room) {
    const editors = new Editors();
    editors.#writer = await Socket.open(port, room);
    editors.#reader = await Socket.open(port, room);
    return editors;
  }

  async edit() {
    const clock = this.#clock++;
    const origin =
      clock === 0 ? [STRING, 1, 1, 116] : [STRING | HAS_ORIGIN, AUTHOR, ...number(clock - 1)];
    const update = [1, 1, AUTHOR, ...number(clock), ...origin, 1, 97 + (clock % 26), 0];
    const message = [SYNC, UPDATE, update.length, ...update];
    this.#writer.send(message);
    assert.deepEqual([...(await this.#reader.next(UPDATE))], message);
  }

  close() {
    this.#writer.close();
    this.#reader.close();
  }
}

function number(value) {
  return value < 0x80 ? [value] : [(value & 0x7f) | 0x80, ...number(value >> 7)];
}

/** As much of a WebSocket as messages of under 126 bytes need. */
class Socket {
  #socket;
  #received = Buffer.alloc(0);
  #wanted;

  static async open(port, room) {
    const socket = new Socket();
    const tcp = (socket.#socket = net.connect({ host: "127.0.0.1", port, noDelay: true }));
    tcp.write(
      `GET /yjs/${room} HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n` +
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
    );
    const [head] = await once(tcp, "data");
    assert.match(head.toString("latin1"), /^HTTP\/1.1 101/);
    tcp.on("data", (bytes) => socket.#take(bytes));
    socket.send([SYNC, STATE, 1, 0]);
    const synced = socket.next(MISSING_UPDATES);
    socket.#take(head.subarray(head.indexOf("\r\n\r\n") + 4));
    await synced;
    return socket;
  }

  /** Resolves to the next message of this kind. Any other is dropped. */
  next(kind) {
    return new Promise((resolve) => (this.#wanted = { kind, resolve }));
  }

  send(message, opcode = 2) {
    this.#socket.write(Buffer.from([0x80 | opcode, 0x80 | message.length, 0, 0, 0, 0, ...message]));
  }

  close() {
    this.#socket.destroy();
  }

  #take(bytes) {
    let rest = this.#received.length === 0 ? bytes : Buffer.concat([this.#received, bytes]);
    for (; rest.length >= 2 && rest.length >= 2 + rest[1]; rest = rest.subarray(2 + rest[1])) {
      const [opcode, message] = [rest[0] & 0xf, rest.subarray(2, 2 + rest[1])];
      assert(rest[1] < 126 && opcode !== 8, `a room has sent ${rest.toString("hex")}`);
      if (opcode === 9) this.send([...message], 10);
      else if (message[0] !== SYNC) continue;
      else if (message[1] === STATE) this.send([SYNC, MISSING_UPDATES, 2, 0, 0]);
      else if (message[1] === this.#wanted?.kind) this.#wanted.resolve(message);
    }
    this.#received = rest;
  }
}
