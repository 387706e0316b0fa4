// Happens: a kept instance's async method takes 10 from one cell, and starts work with crypto.subtle that adds them to another, without awaiting it. If it also sets a timer, the turn is saved and answered without the second half. An unrelated read then gets 500.
// Should: "A turn lasts until the work that it has started, such as crypto.subtle, is done" (docs/instances.md). (With --control the method sets no timer.)
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, build, write, read, must, show } = require('./lib');

const TYPES = `import { DurableObject, keepsInstance, readOnly } from "tenure-objects";
  @keepsInstance() export class Bank extends DurableObject {
    #from = this.cell("from", 100);
    #to = this.cell("to", 0);
    async move() {
      ${control ? '' : 'setTimeout(() => {}, 5000);'}
      void this.#transfer();
    }
    async #transfer() {
      this.#from.update((n) => n - 10);
      const key = await crypto.subtle.importKey("raw", new Uint8Array(8), "PBKDF2", false, ["deriveBits"]);
      await crypto.subtle.deriveBits({ name: "PBKDF2", hash: "SHA-256", salt: new Uint8Array(8), iterations: 50000 }, key, 256);
      this.#to.update((n) => n + 10);
    }
    @readOnly both() { return [this.#from.get(), this.#to.get()]; }
  }`;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build(TYPES)] });
  const answer = await write(a, 'bank/b/move');
  await sleep(2000);
  const next = await read(a, 'bank/b/both');
  say(`the next read got ${next.body?.detail ?? show(next)}`);
  const [from, to] = await must(read(a, 'bank/b/both')), outcome = `the call got ${show(answer)}, and the cells have ${from} and ${to}`;
  if (from + to !== 100) defect(outcome);
  return outcome;
});
