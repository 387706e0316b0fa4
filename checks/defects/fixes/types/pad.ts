import { type Connection, DurableObject, keepsInstance } from "tenure-objects";

/** As Pad.java, but it lets outdated timers run out in place of clearing them. */
@keepsInstance()
export class Sheet extends DurableObject {
  #lines = this.log<string>("lines", 100);
  #unsaved: string[] = [];
  #readers = new Set<string>();
  #latest = 0;

  protected override onConnect({ socket, isReadOnly }: Connection) {
    if (isReadOnly) this.#readers.add(socket);
  }

  protected override onText(socket: string, text: string) {
    if (!this.#readers.has(socket)) this.#unsaved.push(text);
    this.sendText(this.openSockets(), text);
    const mine = ++this.#latest;
    setTimeout(() => {
      if (mine === this.#latest) this.#unsaved.splice(0).forEach((line) => this.#lines.append(line));
    }, 1000);
  }

  saved() {
    return this.#lines.last(100);
  }
}
