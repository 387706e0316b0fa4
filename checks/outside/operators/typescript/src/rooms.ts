// Typed Yjs rooms. Each edit is one character of its own, and a cell mirrors the text. features/rooms.js judges them.
import { type Integer, keepsInstance, readOnly, Rejected, YjsRoom } from "tenure-objects";
import * as Y from "yjs";

interface Edit { add: string; remove: string; at: Integer; end: string; also: string }

abstract class Sheet extends YjsRoom {
  #mirror = this.cell("mirror", "");

  protected override onEdit() {
    const text = this.document(Y).getText("text").toString();
    if (text.includes("!")) throw new Rejected("asked", "no");
    this.#mirror.set(text);
  }

  edit({ add, remove, at, end, also }: Edit): string {
    const body = this.document(Y).getText("text"), index = remove ? body.toString().indexOf(remove) : -1;
    if (end === "early") throw new Rejected("asked", "no");
    if (index >= 0) body.delete(index, 1);
    if (add) body.insert(at % (body.length + 1), add);
    if (also) this.object<{ edit(args: Edit): string }>(also.slice(0, 2), also.slice(3)).call("edit", { add, remove: "", at, end: "ok", also: "" });
    this.#mirror.set(body.toString());
    if (end === "reject") throw new Rejected("asked", "no");
    if (end === "throw") throw new Error("asked to throw");
    return body.toString();
  }

  protected override async onRequest(request: Request) { return Response.json(this.edit((await request.json()) as Edit)); }

  @readOnly
  text() { return { text: this.document(Y).getText("text").toString(), mirror: this.#mirror.get(), map: JSON.stringify(this.document(Y).getMap("map").toJSON()) }; }
}

export class Ya extends Sheet {}

@keepsInstance()
export class Yk extends Sheet {}
