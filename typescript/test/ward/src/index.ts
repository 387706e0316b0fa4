import { existsSync, rmSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { type Alarm, DurableObject, effect, type Presence, readOnly } from "tenure-objects";

/** Has the process killed, as from outside, if the file exists. That happens only once. */
function dieFor(file: string): void {
  if (existsSync(file)) {
    rmSync(file);
    process.kill(process.pid, "SIGKILL");
  }
}

effect("die", () => process.kill(process.pid, "SIGKILL"));
effect("abort", () => process.abort());
effect("await-file", async (file: string, context) => {
  await context.emit("started");
  while (!existsSync(file)) {
    await sleep(10);
  }
});
effect("text", (length: number) => "x".repeat(length));
effect("compute", () => {
  for (;;);
});
effect("flood", async (file: string, context) => {
  const events = Array.from({ length: 60 }, () => context.emit("x".repeat(200_000)));
  writeFileSync(file, "");
  await Promise.all(events);
});

/** Work whose process is killed or paused under it. */
export class Patient extends DurableObject {
  #notes = this.log<string>("notes");

  note({ text }: { text: string }) {
    this.#notes.append(text);
  }

  setAlarmNow() {
    this.setAlarm("now", this.now());
  }

  sendNote({ text }: { text: unknown }): void {
    this.object("patient", "other").send("note", { text });
  }

  lengthOfNotes() {
    return this.#notes.last(100).join("").length;
  }

  countOfLongRows() {
    return this.sql.query("SELECT zeroblob(1000000) FROM (VALUES (1), (2), (3))").length;
  }

  sendManyTexts() {
    for (let i = 0; i < 30; i++) this.sql.query("SELECT length(?)", "x".repeat(100_000));
    return "sent";
  }

  longText() {
    return "x".repeat(3_000_000);
  }

  sendToPaused(): void {
    this.object(Patient, "paused").send("pauseAndNote");
  }

  pauseAndNote() {
    if (existsSync(this.#fault())) {
      rmSync(this.#fault());
      process.kill(process.pid, "SIGSTOP");
    }
    this.#notes.append("message");
  }

  async waitForEver() {
    await sleep(600_000);
  }

  @readOnly
  notes() {
    return this.#notes.last(10).join();
  }

  protected override onPresence({ first }: Presence) {
    if (first && this.name === "presence") {
      dieFor(this.#fault());
      this.#notes.append("first");
    }
  }

  protected override onAlarm({ attempt }: Alarm) {
    dieFor(this.#fault());
    this.#notes.append(`attempt ${attempt}`);
  }

  #fault(): string {
    return `${this.config("faults")}/${this.name}`;
  }
}

/** Only in a batch does one call's code follow another's before any promise is settled. */
let callsInTrip = 0;

export class Trip extends DurableObject {
  place() {
    queueMicrotask(() => (callsInTrip = 0));
    return ++callsInTrip;
  }
}
