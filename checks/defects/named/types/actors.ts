import { type Alarm, DurableObject, keepsInstance, readOnly, Rejected } from "tenure-objects";

const spin = (ms: number) => { for (const end = performance.now() + ms; performance.now() < end; ); };

/** Carries out a script of steps. An alarm that has thrown runs it again. */
export class Actor extends DurableObject {
  #count = this.cell("count", 0);
  #script = this.cell("script", "");
  #isOpen = this.cell("open", false);
  #big = this.cell("big", "");

  start({ script }: { script: string }) { this.#script.set(script); this.setAlarm("go", this.now().getTime()); }
  open() { this.#isOpen.set(true); }
  take() { this.#count.update((n) => n + 1); return this.#isOpen.get(); }
  protected override onAlarm(alarm: Alarm) { this.run({ script: this.#script.get().replaceAll("#ATTEMPT", String(alarm.attempt)) }); }

  run({ script }: { script: string }): string {
    let isTaken = true;
    for (const step of JSON.parse(script)) {
      if (step.only && !step.only.includes(Number(step.attempt))) continue;
      if (step.whileShut && this.object(Actor, step.whileShut).call("isOpen")) continue;
      if (step.take) isTaken = this.object(Actor, step.take).independently().call("take");
      else if (step.to) {
        let callee: any = this.object(step.type ?? "actor", step.to);
        callee = step.mode === "part" ? callee : step.mode === "named" ? callee.independently("n") : callee.independently();
        if (step.within) callee = callee.within(step.within);
        const salt = step.saltOf ? this.object(Actor, step.saltOf).call("count") : step.salt;
        try { callee.call(step.method ?? "run", step.args ?? (step.method ? undefined : { script: JSON.stringify([...step.steps ?? [], { salt }]) })); } catch (error) { if (!step.catches) throw error; }
      }
      else if (step.spin) spin(step.spin);
      else if (step.do === "throw") throw new Error("no");
      else if (step.do === "reject") throw new Rejected("no");
      else if (step.do === "delete") { this.deleteObject(); return ""; }
      else if (step.do === "exit") (globalThis as any).process.exit(1);
      else if (step.do === "bigValue") this.#big.set("x".repeat(3 << 20));
      else if (step.do === "bigResult") return "x".repeat(20 << 20);
      else if (step.do === "largeResult") return "x".repeat(900 << 10);
      else if (step.do === "badResult") return (() => 1) as any;
      else if (step.do === "timer") setTimeout(() => {}, 1000);
      else if (step.do === "wander") this.object(Actor, `w${Math.random()}`).call("count");
      else if (step.do === "many") for (let i = 0; i < 101; i++) this.object(Actor, "w").call("count");
      else if (step.do === "nameless") { this.now(); this.object(Actor, "w2").independently().call("take"); }
    }
    if (!isTaken) throw new Error("not yet");
    this.#count.update((n) => n + 1);
    return "";
  }

  @readOnly
  count() { return this.#count.get(); }
  @readOnly
  isOpen() { return this.#isOpen.get(); }
}

@keepsInstance()
export class Kept extends Actor {}
