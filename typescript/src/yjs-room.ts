import { DurableObject } from "./object.js";
import { refusal, turns } from "./worker/running.js";
import { type Owner, turnOf } from "./worker/turn.js";
import { type YjsDoc, YjsCopy, type YjsModule } from "./worker/yjs-copy.js";

/**
 * An object that is also a Yjs document. The stock y-websocket client edits it at `/v1/yjs/{type}`,
 * with the object's name as its room.
 *
 * ```ts
 * import * as Y from "yjs";
 *
 * export class Note extends YjsRoom {
 *   append({ text }: { text: string }) {
 *     const body = this.document(Y).getText("body");
 *     body.insert(body.length, text);
 *   }
 * }
 * ```
 *
 * Admit editors in `onConnect`, and remove one with `closeSocket`. A room's events are its
 * document's updates, so neither it nor its effects may `emit`.
 */
export abstract class YjsRoom extends DurableObject<never> {
  /** This has no value. It only tells the build what the class is. */
  declare readonly "~yjsRoom": true;

  readonly #owner: Owner = turns.getStore()!.owner;
  #copy: YjsCopy | undefined;

  /**
   * The room's document, with every edit so far. What you change in it is saved with the turn, and
   * then reaches the editors. It is kept between turns, as a plain field is.
   *
   * @param yjs your own import of the package, since two copies of it do not work together
   */
  protected document<Doc extends YjsDoc>(yjs: YjsModule<Doc>): Doc {
    if (typeof yjs?.Doc !== "function") {
      throw refusal('pass the package to document(), as from: import * as Y from "yjs"');
    }
    this.#copy ??= new YjsCopy(this.#owner, yjs as YjsModule<YjsDoc>);
    this.#copy.catchUp();
    return this.#copy.doc as Doc;
  }

  /**
   * Runs in the turn that saves an editor's changes, and the document has them already. Throw
   * `Rejected` to refuse them, which closes that editor's socket. It does not run for your own.
   */
  protected onEdit(): void | Promise<void> {}

  /** The changes for which `onEdit` is running, as one update. It may repeat some earlier ones. */
  protected latestEdit(): Uint8Array {
    return new Uint8Array(Buffer.from(turnOf(this.#owner).ask("yjs", "latest")[0]!, "base64"));
  }

  protected override deleteObject(): void {
    this.#copy?.retire();
    this.#copy = undefined;
    super.deleteObject();
  }
}
