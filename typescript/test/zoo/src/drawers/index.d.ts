import { type Cell, DurableObject } from "tenure-objects";

export declare class Drawers extends DurableObject {
  #private;
  protected readonly shown: Cell<number>;
  protected hidden(): unknown;
}
