import { DurableObject, keepsInstance } from "tenure-objects";

const DOUBLES_PER_MIB = (1 << 20) / 8;

@keepsInstance()
export class Hoarder extends DurableObject {
  #mebibytes: number[][] = [];

  pid() {
    return process.pid;
  }

  /** Returns how many MiB of the heap it holds. */
  grow({ mib }: { mib: number }) {
    for (let added = 0; added < mib; added++) {
      this.#mebibytes.push(new Array<number>(DOUBLES_PER_MIB).fill(0.5));
    }
    return this.#mebibytes.length;
  }
}
