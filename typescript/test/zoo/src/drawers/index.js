// Stands for a compiled package.
import { DurableObject } from "tenure-objects";

export class Drawers extends DurableObject {
  shown = this.cell("team:shown", 0);
  #hidden = this.cell("team:hidden", 0);

  hidden() {
    return this.#hidden;
  }
}
