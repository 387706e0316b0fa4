// The second version renames `muted`, and has the lines that start with //2.
import { DurableObject, type Connection } from "tenure-objects";

interface Guest {
  muted: boolean;
  //2 /** @ifAbsent 100 */
  //2 most: number;
}

export class Lounge extends DurableObject {
  protected override onConnect({ socket, parameters }: Connection) {
    const guest: Guest = {
      muted: parameters.role === "listener",
      //2 most: 100,
    };
    this.setAttachment(socket, guest);
  }

  protected override onText(socket: string, text: string) {
    const guest = this.attachmentOf<Guest>(socket)!;
    if (guest.muted) return this.sendText(socket, "you are muted");
    //2 text = `${text} (at most ${guest.most})`;
    this.sendText(this.openSockets(), text);
  }
}
