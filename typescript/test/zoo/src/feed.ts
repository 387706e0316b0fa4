import {
  DurableObject,
  effect,
  type EffectResult,
  eventStream,
  readOnly,
  streamOf,
} from "tenure-objects";

interface Order {
  lines: number;
  width: number;
  pause: number;
  fails: boolean;
}

/** Each line begins with its number. It emits after every thousandth, and stops if nobody reads. */
const print = effect("print", async ({ lines, width, pause, fails }: Order, { write, emit }) => {
  for (let line = 0; line < lines; line++) {
    if (!(await write(`${line}`.padEnd(width - 1, ".") + "\n"))) {
      return "unread";
    } else if (pause > 0) {
      await new Promise((wake) => setTimeout(wake, pause));
    } else if (line % 1000 === 999) {
      await emit(line + 1);
    }
  }
  if (fails) {
    throw new Error("out of ink");
  }
  return "printed";
});

/** Writes some UTF-16 units of a text, one at a time. */
const spell = effect("spell", async ({ from, to }: { from: number; to: number }, { write }) => {
  for (const unit of "a🎉b".slice(from, to).split("")) {
    await write(unit);
  }
});

/** Streamed responses. */
export class Feed extends DurableObject {
  #outcome = this.cell("outcome", "");

  protected override onRequest(request: Request) {
    const { pathname, searchParams } = new URL(request.url);
    const given = (name: string) => Number(searchParams.get(name));
    if (pathname === "/events") {
      // A copy is a stream too.
      return new Response(null, eventStream(given("after"), { headers: { "x-note": "live" } }));
    } else if (pathname === "/spell") {
      const units = { from: given("from"), to: given("to") };
      return streamOf(this.startEffect(spell, units), "text/plain");
    } else if (pathname === "/foreign") {
      return streamOf("no such key", "text/plain");
    }
    const order = { lines: given("lines"), width: given("width"), pause: given("pause") };
    return streamOf(this.startEffect(print, { ...order, fails: given("fails") > 0 }), "text/plain");
  }

  post({ text }: { text: string }) {
    return this.emit(text);
  }

  @readOnly
  outcome() {
    return this.#outcome.get();
  }

  @readOnly
  events() {
    return this.lastEvent();
  }

  protected override onConnect() {
    throw new Error("a stream is no socket");
  }

  protected override onEffect(result: EffectResult) {
    this.#outcome.set(result.of(print)?.value ?? "failed");
  }
}
