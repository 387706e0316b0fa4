// Happens: a module has a setInterval, and a kept instance has an async loop that pauses on timers. Another timer's plain callback starts a save with crypto.subtle. That turn never ends: the object answers nobody for 5 s, the instance ends, and the save is lost.
// Should: "A turn lasts until the work that it has started, such as crypto.subtle, is done" (docs/instances.md), and no longer. (With --control the module has no interval.)
const { check, defect, control, sleep, Cluster, THREE_NODES, SMALL, build, write, read, must } = require('./lib');

const TYPES = `import { DurableObject, keepsInstance, readOnly } from "tenure-objects";
  ${control ? '' : 'setInterval(() => {}, 1000);'}
  @keepsInstance() export class Game extends DurableObject {
    #saved = this.cell("saved", 0);
    #born = Math.random();
    start() {
      setTimeout(async () => { for (;;) await new Promise((resolve) => setTimeout(resolve, 1000)); });
      setTimeout(() => { void this.#save(); }, 200);
      return this.#born;
    }
    async #save() {
      this.#saved.set((await crypto.subtle.digest("SHA-256", new Uint8Array(8))).byteLength);
    }
    @readOnly state() { return [this.#saved.get(), this.#born]; }
  }`;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build(TYPES)] });
  const born = await must(write(a, 'game/g/start'));
  await sleep(700);
  const began = Date.now(), next = await read(a, 'game/g/state'), millis = Date.now() - began;
  const [saved, bornNow] = await must(read(a, 'game/g/state'));
  const outcome = `the next read got ${next.status} after ${millis} ms, the cell has ${saved}, and the instance ${bornNow === born ? 'lasts' : 'has ended'}`;
  if (saved !== 32 || bornNow !== born) defect(outcome);
  return outcome;
});
