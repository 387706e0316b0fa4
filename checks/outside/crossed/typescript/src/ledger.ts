// Does what Ledger.java does, which describes the methods and the entries.
import { openSync, writeSync } from "node:fs";
import type { Alarm, EffectResult, Integer, Undelivered } from "tenure-objects";
import { CallFailed, DurableObject, effect, readOnly, Rejected } from "tenure-objects";
import { NUMBER } from "./release.js";

interface State {
  v: number;
  n: number;
  h: number;
}

interface Leg {
  path: string;
  to: string;
  how: string;
  extra: string;
  amount: Integer;
  millis: Integer;
  refuses: boolean;
  legs: Leg[];
}

interface Receipt {
  paid: number;
  lines: string;
}

const TYPES = ["java-cells", "java-sql", "script-cells", "script-sql"];

let traces: number | undefined;

/** The file is that of the host, which is this process's parent. */
function trace(folder: () => string, line: string) {
  traces ??= openSync(`${folder()}/${process.ppid}`, "a");
  writeSync(traces, `${line}\n`);
}

const nonce = () => Math.floor(Math.random() * 2 ** 40).toString(36);

export const newInstance = () => `${process.ppid}.${nonce()}.${NUMBER}`;

export const hashCode = (text: string) =>
  text.split("").reduce((h, letter) => (Math.imul(h, 31) + letter.charCodeAt(0)) | 0, 0);

const job = effect("job", async (id: string, context) => {
  const run = nonce();
  trace(() => context.config("traces"), `effect ${id} ${context.key} ${run}`);
  await new Promise((resolve) => setTimeout(resolve, Math.abs(hashCode(id)) % 1500));
  return run;
});

export abstract class Ledger extends DurableObject<string> {
  #hash = this.cell("hash", 0);
  #planned = this.map<Leg[]>("planned");

  protected abstract instance(): string;
  protected abstract append(entry: string): void;
  protected abstract count(): number;
  protected abstract range(from: number, to: number): string[];
  protected abstract setBallast(pad: string): void;

  put({ id, pad }: { id: string; pad?: string }) {
    if (pad !== undefined) this.setBallast(pad);
    return this.#note("put", id, "-");
  }

  fail({ id, to, crash, legs }: { id: string; to: string; crash: boolean; legs?: Leg[] }): State {
    this.#note("fail", id, "-");
    if (legs) this.transfer({ id, legs });
    this.#ledger(to).send("receive", { id, bounce: false });
    this.setAlarm(id, this.now());
    this.startEffect(job, id);
    throw crash ? new Error("asked to crash") : new Rejected("asked", nonce());
  }

  send({ id, to, bounce, legs }: { id: string; to: string; bounce: boolean; legs?: Leg[] }): State {
    if (bounce) this.#plan(id, legs);
    this.#ledger(to).send("receive", { id, bounce, legs: bounce ? undefined : legs });
    return this.#note("send", id, to);
  }

  /** It awaits between its write and its calls, so that some turns are asynchronous. */
  async receive({ id, bounce, legs }: { id: string; bounce: boolean; legs?: Leg[] }) {
    this.#note("receive", id, this.callingObject()!.name);
    await Promise.resolve();
    if (bounce) throw new Rejected("bounced");
    if (legs) this.transfer({ id, legs });
  }

  protected override onUndelivered(message: Undelivered) {
    const id = (message.arguments.id as string | undefined) ?? "witness";
    this.#note("bounce", id, message.name);
    this.#transferIfPlanned(id);
  }

  call({ id, to }: { id: string; to: string }): State {
    return this.#note("call", id, `${this.#ledger(to).call("called", { id }).v}`);
  }

  called({ id }: { id: string }) {
    return this.#note("called", id, this.callingObject()!.name);
  }

  @readOnly
  peek({ to }: { to: string }): State {
    return this.#ledger(to).call("get");
  }

  transfer({ id, legs }: { id: string; legs: Leg[] }): State {
    const receipt = this.#callAll(id, legs, { paid: 0, lines: "" });
    return this.#note("transfer", id, receipt.paid + receipt.lines);
  }

  leg({ id, leg }: { id: string; leg: Leg }): Receipt {
    if (leg.extra === "send") this.send({ id, to: "till-0", bounce: false });
    if (leg.extra === "arm") this.arm({ id, millis: 100 });
    if (leg.extra === "act") this.act({ id });
    if (leg.extra === "wipe") this.wipe({ id });
    const writes = leg.how === "pay" || leg.how === "apart";
    const { v, h } = writes ? this.#note("leg", id, `${leg.path},${leg.amount}`) : this.get();
    const own = { paid: leg.amount, lines: `,${leg.path}:${v}:${h}` };
    const receipt = this.#callAll(id, leg.legs, own);
    if (leg.refuses) throw new Rejected("refused");
    return receipt;
  }

  @readOnly
  readingLeg(call: { id: string; leg: Leg }): Receipt {
    return this.leg(call);
  }

  arm({ id, millis, legs }: { id: string; millis: Integer; legs?: Leg[] }) {
    this.#plan(id, legs);
    const due = this.now().getTime() + millis;
    this.setAlarm(id, due);
    return this.#note("arm", id, `${due}`);
  }

  disarm({ id, alarm }: { id: string; alarm: string }) {
    const wasSet = this.alarmTime(alarm) !== undefined;
    this.clearAlarm(alarm);
    return this.#note("disarm", id, `${alarm},${wasSet}`);
  }

  protected override onAlarm(alarm: Alarm) {
    this.#note("ring", alarm.name, `${this.now().getTime()}`);
    this.#transferIfPlanned(alarm.name);
  }

  act({ id, legs }: { id: string; legs?: Leg[] }) {
    this.#plan(id, legs);
    return this.#note("act", id, this.startEffect(job, id));
  }

  protected override onEffect(result: EffectResult) {
    const { input: id, value, failure, key } = result.of(job)!;
    this.#note("outcome", id, `${key},${failure ? `failed:${failure.code}` : value}`);
    this.#transferIfPlanned(id);
  }

  wipe({ id }: { id: string }) {
    this.deleteObject();
    return this.#note("wipe", id, "-");
  }

  witness({ copy }: { copy: string }) {
    this.#note("copy", "-", copy);
  }

  @readOnly
  get(): State {
    if (this.lastEvent() > 0) this.#traceTurn(this.instance());
    return this.#state();
  }

  @readOnly
  running() {
    return { ...this.get(), release: NUMBER };
  }

  @readOnly
  history({ from }: { from: Integer }) {
    return { ...this.#state(), entries: this.range(from, Math.min(this.count(), from + 2000)) };
  }

  #ledger(name: string) {
    return this.object<Ledger>(TYPES[hashCode(name) & 3]!, name);
  }

  #callAll(id: string, legs: Leg[], sum: Receipt): Receipt {
    for (const leg of legs) {
      const callee = this.#ledger(leg.to).within(leg.millis);
      const isApart = leg.how === "apart";
      try {
        const method = leg.how === "peek" ? "readingLeg" : "leg";
        const got = (isApart ? callee.independently(`leg ${leg.path}`) : callee).call(method, { id, leg });
        sum = { paid: sum.paid + got.paid, lines: sum.lines + got.lines };
      } catch (error) {
        const mayFail = (code: string) => (code === "timeout" ? leg.millis < 5000 : isApart);
        const isRefusal = error instanceof Rejected && leg.refuses;
        if (!isRefusal && !(error instanceof CallFailed && mayFail(error.code))) throw error;
      }
    }
    return sum;
  }

  #plan(id: string, legs: Leg[] | undefined) {
    if (legs) this.#planned.set(id, legs);
  }

  #transferIfPlanned(id: string) {
    const legs = this.name.startsWith("till") ? this.#planned.get(id) : undefined;
    if (!legs) return;
    this.#planned.delete(id);
    this.transfer({ id, legs });
  }

  #state(): State {
    return { v: this.lastEvent(), n: this.count(), h: this.#hash.get() };
  }

  #note(kind: string, id: string, detail: string): State {
    const instance = this.instance();
    this.#traceTurn(instance);
    const entry = `${kind} ${id} ${detail} ${instance}`;
    this.append(entry);
    this.#hash.update((old) => (Math.imul(old, 31) + hashCode(entry)) | 0);
    this.emit(entry);
    const state = this.#state();
    if (this.name.startsWith("gone")) {
      const copy = `${state.v}|${state.n}|${entry.replaceAll(" ", "|")}`;
      this.#ledger(`witness-${this.name}`).send("witness", { copy });
    }
    return state;
  }

  #traceTurn(instance: string) {
    const micros = process.hrtime.bigint() / 1000n;
    const line = `turn ${this.name} ${instance} ${this.lastEvent()} ${micros}`;
    trace(() => this.config("traces"), line);
  }
}
