// As Room in Rooms.java, in whose books it notes its changes.
import { type Connection, DurableObject, type Presence, readOnly } from "tenure-objects";

export class Hall extends DurableObject {
  #here = this.map<boolean>("here");
  #admitted = this.map<boolean>("admitted");
  #changes = this.map<number>("changes");
  #oddities = this.log<string>("oddities");
  #told = this.log<string>("told");
  #firsts = this.cell("firsts", 0);
  #whispers = this.cell("whispers", 0);

  protected override onConnect(connection: Connection) { this.#admitted.set(connection.socket, true); }
  whisper(): number { const n = this.#whispers.update((it) => it + 1); this.sendTo(this.#admitted.all().keys(), n); return n; }
  @readOnly look() { return { here: [...this.#here.all().keys()], oddities: this.#oddities.last(100), told: this.#told.last(10_000) }; }

  protected override onPresence(change: Presence) {
    if (change.first) { this.#here.clear(); this.#firsts.update((it) => it + 1); }
    for (const id of change.left) { if (!this.#here.get(id)) this.#oddities.append(`left twice ${id}`); this.#here.delete(id); this.#tell("left", id); }
    for (const id of change.joined) { if (this.#here.get(id)) this.#oddities.append(`joined twice ${id}`); this.#here.set(id, true); this.#tell("joined", id); }
    if (change.count !== this.#here.all().size) this.#oddities.append(`count ${change.count} for ${this.#here.all().size}`);
    if (change.first) return;
    if (this.name.includes("slow")) this.object("book", `${this.name}.gate`).within(600).call("dawdle");
    if (this.name.includes("throws") && Math.random() < 0.15) throw new Error("bad luck");
  }

  #tell(what: string, id: string) {
    this.#changes.set(id, (this.#changes.get(id) ?? 0) + 1);
    const line = `${this.#firsts.get()} ${what} ${id} ${this.#changes.get(id)}`;
    this.#told.append(line);
    if (this.name.includes("apart")) this.object("book", this.name).independently(what + id).call("note", { line, at: this.now().toISOString() });
    else if (this.name.includes("callee")) this.object("book", `${this.name}.${id}`).call("noteApart", { line });
    else this.object("book", this.name).call("note", { line, at: "" });
  }
}
