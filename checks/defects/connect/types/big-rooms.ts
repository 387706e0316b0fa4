/* oxlint-disable no-unused-private-class-members -- The field only has to hold memory. */
import { type Connection, DurableObject, keepsInstance } from "tenure-objects";

/** Stands for a library that holds its document in memory. */
@keepsInstance()
export class Room extends DurableObject {
  #document: Buffer | undefined;

  protected override onConnect({ parameters }: Connection) {
    this.#document ??= Buffer.alloc(Number(parameters.mib) << 20, 1);
  }

  protected override onText(socket: string, text: string) {
    this.sendText(socket, text);
  }
}
