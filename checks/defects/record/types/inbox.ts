import { DurableObject, keepsInstance, publicPaths, readOnly } from "tenure-objects";

/** Gathers events in a field, which an interval saves. It answers a forgery with 200 too. */
@keepsInstance()
export class Inbox extends DurableObject {
  #saved = this.log<string>("saved", 100);
  #unsaved: string[] = [];

  constructor() {
    super();
    setInterval(() => this.#unsaved.splice(0).forEach((line) => this.#saved.append(line)), 100);
  }

  open() {
    this.#saved.append("open");
  }

  @publicPaths(["/webhook"])
  protected override async onRequest(request: Request) {
    const event = await request.text();
    if (request.headers.get("x-signature")?.startsWith("right")) this.#unsaved.push(event);
    return new Response("thanks");
  }

  @readOnly
  lines() {
    return this.#saved.last(100);
  }
}
