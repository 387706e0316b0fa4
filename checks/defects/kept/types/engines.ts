import { DurableObject, keepsInstance, readOnly } from "tenure-objects";

const EMPTY_MODULE = new Uint8Array([0, 97, 115, 109, 1, 0, 0, 0]);
const { WebAssembly } = globalThis as unknown as { WebAssembly: { instantiate(bytes: Uint8Array): Promise<unknown> } };

/** Loads its physics, and then starts its clock. */
@keepsInstance()
export class Engine extends DurableObject {
  #score = this.cell("score", 0);
  #ticks = 0;

  constructor() {
    super();
    void WebAssembly.instantiate(EMPTY_MODULE).then(() => setInterval(() => this.#ticks++, 1000)); //LATE
  }

  play() { return this.#score.update((it) => it + 1); }

  @readOnly
  score() { return this.#score.get(); }
}
