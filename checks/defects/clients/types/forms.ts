import { DurableObject, readOnly } from "tenure-objects";

export class Guestbook extends DurableObject {
  #entries = this.log<string>("entries", 100);

  @readOnly
  entries() {
    return this.#entries.last(100);
  }

  protected override async onRequest(request: Request) {
    const text = String((await request.formData()).get("text"));
    return Response.json({ entry: this.#entries.append(text) }, { status: 201 });
  }
}
