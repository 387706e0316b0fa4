import { type Connection, keepsInstance, readOnly, Rejected, YjsRoom } from "tenure-objects";

/** Its viewers may not edit. It counts edits in a field, and saves the count from a timer. */
@keepsInstance()
export class Essay extends YjsRoom {
  #viewers = this.map<true>("viewers");
  #saved = this.cell("saved", 0);
  #unsaved = 0;

  protected override onConnect({ socket, parameters }: Connection) {
    if (parameters.role === "viewer") this.#viewers.set(socket, true);
  }

  protected override onEdit() {
    if (this.#viewers.has(this.callingSocket()!)) throw new Rejected("a viewer may only read");
    if (this.#unsaved++ === 0) setTimeout(() => { this.#saved.update((n) => n + this.#unsaved); this.#unsaved = 0; }, 2000);
  }

  @readOnly
  saved() {
    return this.#saved.get();
  }
}
