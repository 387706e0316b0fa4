import { DurableObject, readOnly } from "tenure-objects";
export class Report extends DurableObject {
  #edits = this.cell("edits", 0);
  edit() { this.#edits.update((n) => n + 1); }
  @readOnly text() { return "x".repeat(15_000_000); }
  protected override onRequest() { return new Response(new Uint8Array(15_000_000)); }
}
