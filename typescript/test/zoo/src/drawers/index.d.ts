/* oxlint-disable no-unused-private-class-members -- The build has to find these declarations. */
import { type Cell, DurableObject } from "tenure-objects";

export declare class Drawers extends DurableObject {
  #private;
  protected readonly shown: Cell<number>;
  protected hidden(): unknown;
}
