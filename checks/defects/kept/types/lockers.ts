import { DurableObject, keepsInstance, readOnly } from "tenure-objects";

//MODULE

/** Saves each note a little later, with its hash. A lock keeps the saves in order, and 300 ms apart. */
@keepsInstance()
export class Saver extends DurableObject {
  #saved = this.log<string>("saved");
  #lock: Promise<unknown> = Promise.resolve();

  note({ text }: { text: string }) {
    setTimeout(async () => {
      const hash = await crypto.subtle.digest("SHA-256", Buffer.from(text));
      await (this.#lock = this.#lock.then(async () => {
        this.#saved.append(`${text} ${Buffer.from(hash).toString("hex", 0, 4)}`);
        await new Promise((done) => setTimeout(done, 300));
      }));
    }, 10);
  }

  @readOnly
  saved() { return this.#saved.last(100); }
}
