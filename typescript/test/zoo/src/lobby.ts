import { type Connection, DurableObject, type Presence, Rejected } from "tenure-objects";

/** Sockets. */
export class Lobby extends DurableObject<{ online: number }> {
  whisper({ to, text }: { to: string[]; text: string }) {
    this.sendTo(to, { from: this.callingSocket(), text });
  }

  kick({ socket }: { socket: string }) {
    this.closeSocket(socket, "kicked", "you were asked to leave");
  }

  protected override onConnect({ socket, parameters }: Connection) {
    if (parameters.invitation !== "yes") {
      throw new Rejected("not_invited", "ask for an invitation");
    }
    this.sendTo(socket, "welcome");
  }

  protected override onPresence({ first, count }: Presence) {
    if (!first) {
      this.emit({ online: count });
    }
  }
}
