import { DurableObject, keepsInstance } from "tenure-objects";

/** Its instance holds one number. */
@keepsInstance()
export class Lobby extends DurableObject {
  #pings = 0;

  ping() { return ++this.#pings; }

  protected override onText(socket: string, _text: string) {
    this.sendText([socket], `${++this.#pings}`);
  }
}
