import { DurableObject, keepsInstance } from "tenure-objects";

export class Quota extends DurableObject {
  #used = this.cell("used", 0);
  use() { return this.#used.update((it) => it + 1); }
}

/** Stands for a library that builds a large index in memory. */
@keepsInstance()
export class Index extends DurableObject {
  #index: Buffer | undefined;

  /** A turn that calls another object ends its instance. */
  search({ mib }: { mib: number }) {
    this.object(Quota, "all").call("use");
    return (this.#index ??= Buffer.alloc(mib << 20, 1)).length;
  }
}
