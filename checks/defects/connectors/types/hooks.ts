import { DurableObject, readOnly, publicPaths, effect, type EffectResult, type Alarm } from "tenure-objects";
export const echo = effect("echo", async (id: string) => id);
export class Tally extends DurableObject {
  #ids = this.map<number>("ids");
  mark({ id }: { id: string; data?: Uint8Array; none?: null }) { this.#ids.set(id, (this.#ids.get(id) ?? 0) + 1); return id; }
  @readOnly all() { return Object.fromEntries(this.#ids.all()); }
  @readOnly ok({ sig }: { sig: string }) { return sig.startsWith("right"); }
  @readOnly fresh() { return this.randomId(); }
  @readOnly freshVia(): string { return this.object(Tally, "other").call("fresh") as string; }
}
export class Hook extends DurableObject {
  #ids = this.map<number>("ids");
  constructor() { super(); this.sql.migrate(1, "CREATE TABLE t (id TEXT)"); }
  #mark(id: string) { this.#ids.set(id, (this.#ids.get(id) ?? 0) + 1); }
  open() { this.emit(1); }
  @readOnly all() { return { ...Object.fromEntries(this.#ids.all()), ...Object.fromEntries(this.sql.query<{ id: string; n: number }>("SELECT id, count(*) n FROM t GROUP BY id").map(r => [r.id, r.n])) }; }
  protected override onAlarm(a: Alarm) { this.#mark(a.name); }
  protected override onEffect(r: EffectResult) { this.#mark(r.of(echo)?.value ?? "failed-effect"); }
  @publicPaths(["/*"])
  protected override async onRequest(r: Request) {
    const id = await r.text(), kind = new URL(r.url).pathname.slice(1), t = this.object(Tally, this.name), sig = r.headers.get("x-sig") ?? "";
    if (!(kind === "asked" ? t.call("ok", { sig }) : kind === "asked-apart" ? t.independently().call("ok", { sig }) : sig.startsWith("right"))) return new Response("no", { status: 401 });
    if (kind === "call") t.call("mark", { id });
    else if (kind === "apart") t.independently().call("mark", { id });
    else if (kind === "send") t.send("mark", { id });
    else if (kind === "sql") this.sql.execute("INSERT INTO t VALUES (?)", id);
    else if (kind === "alarm") this.setAlarm(id, this.now());
    else if (kind === "effect") this.startEffect(echo, id);
    else this.#mark(id);
    return new Response(`${id} ${sig}`);
  }
}
