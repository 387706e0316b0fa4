import { DurableObject, keepsInstance, readOnly } from "tenure-objects";

const sleep = (millis: number) => new Promise((resolve) => setTimeout(resolve, millis));

// A module's batcher, which settles its promises every 300 ms.
const queue: (() => void)[] = [];
setInterval(() => queue.splice(0).forEach((it) => it()), 300);
const batched = () => new Promise<void>((resolve) => queue.push(resolve));

/** Has a loop that pauses for 100 ms, and saves edits 400 ms after the last message. */
@keepsInstance()
export class Room extends DurableObject {
  #saved = this.cell("saved", "");
  #unsaved = "";
  #debounce: ReturnType<typeof setTimeout> | undefined;
  #isTicking = false;

  async #tick() { for (;;) await sleep(100); }
  #save() { this.#saved.set(this.#unsaved); }
  #saveSoon() { clearTimeout(this.#debounce); this.#debounce = setTimeout(() => this.#save(), 400); }
  #saveSoonBound() { clearTimeout(this.#debounce); this.#debounce = setTimeout(this.#save.bind(this), 400); }

  protected override async onText(socket: string, text: string) {
    const began = performance.now(), order: unknown[] = [];
    const after = (millis: number, what: unknown = millis) => sleep(millis).then(() => order.push(what));
    if (text === "tick") { if (!this.#isTicking) { this.#isTicking = true; void this.#tick(); } }
    else if (text === "three") for (let i = 0; i < 3; i++) await sleep(100);
    else if (text === "equal") await Promise.all([1, 2, 3].map((n) => after(100, n)));
    else if (text === "mixed") await Promise.all([after(100), after(150), after(50)]);
    else if (text === "module") { await sleep(100); await batched(); await sleep(100); await batched(); }
    else if (text === "both") await Promise.all([after(100), batched()]);
    else if (text === "crypto") await Promise.all([after(100), crypto.subtle.digest("SHA-256", new Uint8Array(9))]);
    else if (text === "deadline") {
      let timer;
      order.push(await Promise.race([sleep(100).then(() => "done"), new Promise((resolve) => (timer = setTimeout(resolve, 1000, "timeout")))]));
      clearTimeout(timer);
    } else if (text === "guarded") {
      const guard = setTimeout(() => {}, 30_000);
      for (let i = 0; i < 3; i++) await sleep(100);
      clearTimeout(guard);
    } else if (text === "edit") { this.#unsaved += "x"; this.#saveSoon(); }
    else if (text === "editBound") { this.#unsaved += "x"; this.#saveSoonBound(); }
    else if (text === "look") { this.#saveSoon(); await sleep(700); }
    else if (text === "lookBound") { this.#saveSoonBound(); await sleep(400); }
    else if (text === "lookBatched") { this.#saveSoon(); await batched(); await batched(); await batched(); }
    this.sendText(socket, `${text} ${Math.round(performance.now() - began)} ms ${order}`);
  }

  @readOnly
  saved() { return this.#saved.get(); }
}

export class Shelf extends DurableObject {
  #note = this.cell("note", "");
  #plan = this.cell("plan", "");
  constructor() { super(); this.sql.migrate(1, "CREATE TABLE t (x); INSERT INTO t VALUES (abs(random() % 1000000))"); }
  run({ steps }: { steps: string }): string {
    let seen = "";
    for (const step of steps.split(",")) {
      if (step === "del") this.deleteObject();
      if (step === "q") seen = JSON.stringify(this.sql.query("SELECT * FROM t"));
      if (step === "ins") this.sql.execute("INSERT INTO t VALUES (1)");
      if (step === "set") this.#note.set("x");
      if (step === "emit") this.emit({});
      if (step === "alarm") this.setAlarm("late", 4e12);
      if (step === "cancel") this.clearAlarm("late");
      if (step === "ind") this.object(Shelf, "other").independently("n").call("run", { steps: "set" });
    }
    return seen;
  }
  later({ steps }: { steps: string }) { this.#plan.set(steps); this.setAlarm("go", 1); }
  protected override onAlarm() { this.run({ steps: this.#plan.get() }); }
  via({ id, steps }: { id: string; steps: string }): string { return steps.split(";").map((it) => this.object(Shelf, id).call("run", { steps: it })).at(-1)!; }
  @readOnly
  rows() { return JSON.stringify(this.sql.query("SELECT * FROM t")); }
}
