import { DurableObject } from "tenure-objects";

/** tldraw takes files of up to 10 MiB, and a request's body may take 1 MiB. */
const PART = /\/(\d)$/;

/** One photo or video. It is put in parts, under /0 to /9, and is read whole. */
export class Upload extends DurableObject {
  #type = this.cell("type", "");
  #parts = this.map<Uint8Array>("parts");

  protected override async onRequest(request: Request) {
    if (request.method === "GET") {
      return this.#whole();
    }
    const part = PART.exec(new URL(request.url).pathname)?.[1];
    if (request.method !== "PUT" || part === undefined) {
      return new Response("put the parts of a file under /0 to /9", { status: 400 });
    }
    this.#type.set(request.headers.get("content-type") ?? "application/octet-stream");
    this.#parts.set(part, new Uint8Array(await request.arrayBuffer()));
    return new Response(null, { status: 204 });
  }

  #whole() {
    const parts = [...this.#parts.all().values()];
    if (parts.length === 0) {
      return new Response("there is no such file", { status: 404 });
    }
    // A drawing names a file only once all of it is there.
    const headers = { "content-type": this.#type.get(), "cache-control": "private, max-age=31536000" };
    return new Response(Buffer.concat(parts), { headers });
  }
}
