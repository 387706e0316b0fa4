import { DurableObject, keepsInstance } from "tenure-objects";

const MEBIBYTE = Array.from({ length: (1 << 20) / 8 }, () => 0.5);

@keepsInstance()
export class Hoarder extends DurableObject {
  #mebibytes: number[][] = [];

  pid() {
    return process.pid;
  }

  /** A turn that throws ends its instance. */
  end() {
    throw new Error("it ends");
  }

  /** Returns how many MiB of the heap it holds. */
  grow({ mib }: { mib: number }) {
    for (let added = 0; added < mib; added++) {
      this.#mebibytes.push(MEBIBYTE.slice());
    }
    return this.#mebibytes.length;
  }
}
