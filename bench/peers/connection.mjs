import net from "node:net";

const SILENCE_MILLIS = 30_000;
const LAST_CHUNK = "\r\n0\r\n\r\n";

/**
 * One kept-alive HTTP/1.1 connection, with one request at a time. Node's own client costs more for
 * each request than the quicker servers do, and would be what is measured.
 */
export class Connection {
  #port;
  #socket;
  #received = "";
  #answer;

  constructor(port) {
    this.#port = port;
  }

  /** Resolves to the status and the body. The status is 0 if the connection was lost. */
  post({ path, headers = "", body }) {
    this.#socket ??= this.#connect();
    this.#socket.write(
      `POST ${path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n` +
        `${headers}Content-Length: ${body.length}\r\n\r\n${body}`,
      "latin1",
    );
    return new Promise((resolve) => (this.#answer = resolve));
  }

  #connect() {
    const onread = {
      buffer: Buffer.alloc(4096),
      callback: (length, buffer) => this.#take(buffer.toString("latin1", 0, length)),
    };
    return net
      .connect({ host: "127.0.0.1", port: this.#port, noDelay: true, onread })
      .setTimeout(SILENCE_MILLIS, () => this.#socket.destroy())
      .on("error", () => {}) // A close follows.
      .on("close", () => {
        this.#socket = undefined;
        this.#finish(0, "the connection was lost");
      });
  }

  #take(text) {
    this.#received += text;
    const headEnd = this.#received.indexOf("\r\n\r\n");
    if (headEnd < 0) return;
    const head = this.#received.slice(0, headEnd);
    const rest = this.#received.slice(headEnd + 4);
    const status = Number(head.slice(9, 12));
    const length = /content-length: *(\d+)/i.exec(head);
    if (length && rest.length === Number(length[1])) {
      this.#finish(status, rest);
    } else if (!length && this.#received.endsWith(LAST_CHUNK)) {
      // No answer here has a CRLF of its own, so sizes and chunks are alternate lines.
      const chunks = rest.split("\r\n").filter((_, index) => index % 2 === 1);
      this.#finish(status, chunks.join(""));
    }
  }

  #finish(status, body) {
    this.#received = "";
    this.#answer({ status, body });
  }
}
