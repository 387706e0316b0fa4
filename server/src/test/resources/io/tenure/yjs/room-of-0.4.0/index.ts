import { YjsRoom } from "tenure-objects";

export class Guarded extends YjsRoom {
  #edits = this.log<number>("edits", 10);

  protected override onClientCall() {}

  protected override onEdit() {
    this.#edits.append(this.latestEdit().length);
  }

  edits() {
    return this.#edits.last(10);
  }
}
