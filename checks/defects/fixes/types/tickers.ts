import { DurableObject, keepsInstance, readOnly } from "tenure-objects";

const sleep = (millis: number) => new Promise((resolve) => setTimeout(resolve, millis));

// As a package does that sweeps its cache.
setInterval(() => {}, 60_000);

/** Sends its sockets what has come, ten times a second. A replay is paced at the same rate. */
@keepsInstance()
export class Ticker extends DurableObject {
  #unsent: string[] = [];
  #isTicking = false;

  async #tick() {
    for (;;) {
      await sleep(100);
      if (this.#unsent.length) this.sendText(this.openSockets(), this.#unsent.splice(0).join("\n"));
    }
  }

  protected override async onText(socket: string, text: string) {
    const [what, frames, millis] = text.split(" ");
    if (what === "replay") {
      for (let i = 0; i < Number(frames); i++) await sleep(Number(millis));
      this.sendText(socket, "replayed");
    } else if (what === "order") {
      const order: number[] = [];
      await Promise.all([1, 2, 3].map((n) => sleep(100).then(() => order.push(n))));
      this.sendText(socket, `order ${order}`);
    } else {
      this.#unsent.push(text);
      if (!this.#isTicking) {
        this.#isTicking = true;
        void this.#tick();
      }
    }
  }

  @readOnly
  ping() { return "pong"; }
}
