import { DurableObject, keepsInstance, readOnly } from "tenure-objects";

// As packages do that tidy their caches. It keeps Node's loop going for good.
const awaitingTick: (() => void)[] = [];
setInterval(() => awaitingTick.splice(0).forEach((resolve) => resolve()), 2);

@keepsInstance()
export class Hasher extends DurableObject {
  #halves = this.cell("halves", 0);

  leaveAHash() {
    this.#halves.update((n) => n + 1);
    void crypto.subtle
      .digest("SHA-512", new Uint8Array(8 << 20))
      .then(() => this.#halves.update((n) => n + 1));
  }

  @readOnly
  async halvesAfterATick() {
    await new Promise<void>((resolve) => awaitingTick.push(resolve));
    return this.#halves.get();
  }
}
