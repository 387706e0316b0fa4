import { type Connection, DurableObject, keepsInstance } from "tenure-objects";

const pause = (millis: number) => new Promise<void>((resolve) => setTimeout(() => resolve(), millis));

/** Every message puts off the saving of the edits, and a reader's then takes longer than that. */
@keepsInstance()
export class SlowPad extends DurableObject {
  #lines = this.log<string>("lines", 100);
  #unsaved: string[] = [];
  #readers = new Set<string>();
  #timer: ReturnType<typeof setTimeout> | undefined;

  protected override onConnect({ socket, isReadOnly }: Connection) {
    if (isReadOnly) this.#readers.add(socket);
  }

  protected override async onText(socket: string, text: string) {
    if (!this.#readers.has(socket)) this.#unsaved.push(text);
    const [way, millis] = text.split(" ");
    if (way === "refresh") this.#timer!.refresh();
    else {
      if (way === "replace") clearTimeout(this.#timer);
      this.#timer = setTimeout(() => this.#unsaved.splice(0).forEach((line) => this.#lines.append(line)), 500);
    }
    if (way === "edit") void pause(700);
    else await pause(Number(millis));
    this.sendText(this.openSockets(), text);
  }

  saved() {
    return this.#lines.last(100);
  }
}
