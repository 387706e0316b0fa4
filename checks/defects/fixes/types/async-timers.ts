import { DurableObject, keepsInstance, readOnly } from "tenure-objects";

const pause = (millis: number) => new Promise((resolve) => setTimeout(resolve, millis));

/** Has a loop that ticks once a second, and saves its notes a little after they have come. */
@keepsInstance()
export class Game extends DurableObject {
  #notes = this.log<string>("notes", 100);
  #unsaved: string[] = [];

  start() {
    setTimeout(async () => {
      for (;;) {
        await pause(1000);
        this.sendText(this.openSockets(), "tick");
      }
    });
  }

  async note({ text }: { text: string }) {
    const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
    this.#unsaved.push(text);
    setTimeout(() => this.#unsaved.splice(0).forEach((note) => this.#notes.append(note)), 200);
    return digest.byteLength;
  }

  protected override onText() {}

  @readOnly
  notes() {
    return this.#notes.last(100);
  }
}
