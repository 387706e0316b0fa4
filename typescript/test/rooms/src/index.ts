import {
  type ClientCall,
  type Connection,
  DurableObject,
  keepsInstance,
  readOnly,
  Rejected,
} from "tenure-objects";

const sleep = (millis: number) => new Promise((resolve) => setTimeout(resolve, millis));

export class Chat extends DurableObject {
  protected override onConnect({ socket, parameters, path, headers, subprotocols }: Connection) {
    if (!parameters.name) {
      throw new Rejected("say who you are");
    }
    this.setAttachment(socket, { name: parameters.name });
    if (subprotocols.includes("v2")) {
      this.acceptSubprotocol("v2");
      this.sendText(socket, `${path} ${headers["x-team"]}`);
    }
  }

  protected override onText(socket: string, text: string) {
    this.sendText(this.openSockets(), `${this.#nameOf(socket)}: ${text}`);
    if (text === "spam") {
      throw new Error("no spam");
    }
  }

  protected override onBytes(socket: string, bytes: Uint8Array) {
    this.sendBytes(socket, bytes.subarray(1));
    this.closeSocket(socket, 4000, "that is all");
  }

  protected override onSocketClose(socket: string, code: number) {
    this.sendText(this.openSockets(), `${this.#nameOf(socket)} left with ${code}`);
  }

  /** How many sockets are open before and after. */
  closeFirstSocket() {
    const before = this.openSockets();
    this.closeSocket(before[0]!);
    return [before.length, this.openSockets().length];
  }

  #nameOf(socket: string) {
    return this.attachmentOf<{ name: string }>(socket)?.name;
  }
}

@keepsInstance()
export class Batcher extends DurableObject {
  #ticks = this.cell("ticks", 0);
  #unsent: string[] = [];
  #flushing: NodeJS.Timeout | undefined;
  #ticking = 0;

  protected override onText(_socket: string, text: string) {
    this.#unsent.push(text);
    clearTimeout(this.#flushing);
    this.#flushing = setTimeout(() => {
      this.sendText(this.openSockets(), this.#unsent.splice(0).join(" "));
    }, 100);
  }

  tick() {
    this.#ticking = Number(setInterval(() => this.#ticks.update((n) => n + 1), 10));
  }

  stop() {
    clearInterval(this.#ticking);
  }

  /** Nothing awaits this loop. */
  countTo({ last }: { last: number }) {
    void (async () => {
      await Promise.resolve();
      while (this.#ticks.update((n) => n + 1) < last) {
        await sleep(1000);
      }
    })();
  }

  async pause() {
    await sleep(5);
    await new Promise(setImmediate);
    return this.#ticks.update((n) => n + 1);
  }

  /** Each half of the callback leaves the count odd, so only the two together leave it even. */
  hashLater({ sleeps }: { sleeps: boolean }) {
    setTimeout(async () => {
      if (sleeps) {
        await sleep(10);
      }
      this.#ticks.update((n) => n + 1);
      await crypto.subtle.digest("SHA-512", new Uint8Array(8 << 20));
      this.#ticks.update((n) => n + 1);
    }, 10);
  }

  tickInALoop() {
    setTimeout(async () => {
      for (;;) {
        await sleep(1000);
        this.#ticks.update((n) => n + 1);
      }
    }, 10);
  }

  async hashAndLeaveATimer() {
    const digest = await crypto.subtle.digest("SHA-256", new Uint8Array(1));
    setTimeout(() => this.#ticks.update((n) => n + 10), 200);
    return digest.byteLength;
  }

  async setATimerAndLeaveAHash() {
    setTimeout(() => {}, 5000);
    this.#ticks.update((n) => n + 1);
    void crypto.subtle
      .digest("SHA-512", new Uint8Array(8 << 20))
      .then(() => this.#ticks.update((n) => n + 1));
  }

  failLater() {
    setTimeout(() => {
      this.#ticks.set(-1);
      throw new Error("as asked");
    }, 10);
  }

  tickAndRefuse() {
    this.tick();
    throw new Rejected("no");
  }

  @readOnly
  tickInARead() {
    this.tick();
  }

  refuse({ writes }: { writes: boolean }) {
    if (writes) {
      this.#ticks.set(-1);
    }
    throw new Rejected("no");
  }

  @readOnly
  ticks() {
    return this.#ticks.get();
  }
}

export type Change = "nothing" | "derivedCount" | "field" | "timer" | "write";
export type Ending = "success" | "rejection" | "failure";

/** Changes what it is told to, and then ends its run as it is told to. */
@keepsInstance()
export class Tally extends DurableObject {
  #written = this.cell("written", 0);
  #fired = this.cell("fired", 0);
  #entries = this.map<number>("entries");
  #runs = 0;
  #field = 0;

  constructor() {
    super();
    setTimeout(() => {}, 1e9);
  }

  open() {
    this.#entries.set("first", 1);
  }

  act({ change, ending }: { change: Change; ending: Ending }) {
    this.#runs++;
    this.#field += change === "nothing" || change === "derivedCount" ? 0 : 1;
    if (change === "derivedCount") {
      this.#entries.size();
    } else if (change === "timer") {
      setTimeout(() => this.#fired.update((n) => n + 1), 100);
    } else if (change === "write") {
      this.#written.update((n) => n + 1);
    }
    if (ending !== "success") {
      throw ending === "rejection" ? new Rejected("no") : new Error("as asked");
    }
  }

  @readOnly
  seen() {
    const [written, fired] = [this.#written.get(), this.#fired.get()];
    return { runs: this.#runs, field: this.#field, written, fired };
  }
}

export class Teller extends DurableObject {
  async tell({ change, rollsBack }: { change: Change; rollsBack: boolean }) {
    await this.object(Tally, this.name).call("act", { change, ending: "success" });
    if (rollsBack) {
      throw new Rejected("no");
    }
  }
}

export class Clock extends Batcher {
  constructor() {
    super();
    this.tick();
  }
}

export class Heir extends Batcher {}

@keepsInstance({ resumesSockets: true })
export class Resuming extends Batcher {}

export class Team extends DurableObject {
  #admin = this.cell("admin", "ann");

  protected override async onClientCall({ method, isReadOnly }: ClientCall) {
    await Promise.resolve();
    const who = this.caller()?.subject ?? "nobody";
    if (who === "vandal") {
      this.#admin.set(who);
    } else if (who === "nobody" || (!isReadOnly && who !== this.#admin.get())) {
      throw new Rejected(`${who} may not use ${method}`);
    }
  }

  promote({ who }: { who: string }) {
    this.#admin.set(who);
  }

  @readOnly
  admin() {
    return this.#admin.get();
  }

  protected override onRequest() {
    return new Response(null, { status: 204 });
  }
}
