// Happens: a kept instance's async timer takes 10 from one cell, awaits WebAssembly.compile, and adds them to another. The first half is saved by itself. The second runs in a later read, which gets 500, and is lost.
// Should: "A turn lasts until the work that it has started … is done" (docs/instances.md), and "an async callback is saved whole" (CHANGELOG.md). (With --control it awaits crypto.subtle.)
const { check, defect, control, say, sleep, Cluster, THREE_NODES, SMALL, build, write, read, must, show } = require('./lib');

const TYPES = `import { DurableObject, keepsInstance, readOnly } from "tenure-objects";
  declare const WebAssembly: { compile(bytes: Uint8Array): Promise<unknown> };
  const EMPTY_MODULE = new Uint8Array([0, 97, 115, 109, 1, 0, 0, 0]);
  @keepsInstance() export class Bank extends DurableObject {
    #from = this.cell("from", 100);
    #to = this.cell("to", 0);
    move() {
      setTimeout(async () => {
        this.#from.update((n) => n - 10);
        await ${control ? 'crypto.subtle.digest("SHA-256", EMPTY_MODULE)' : 'WebAssembly.compile(EMPTY_MODULE)'};
        this.#to.update((n) => n + 10);
      }, 50);
    }
    @readOnly both() { return [this.#from.get(), this.#to.get()]; }
  }`;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, apps: [await build(TYPES)] });
  let halves = 0;
  for (let i = 0; i < 8; i++) {
    await must(write(a, `bank/${i}/move`));
    await sleep(500);
    const next = await read(a, `bank/${i}/both`), [from, to] = await must(read(a, `bank/${i}/both`));
    say(`the next read got ${show(next)}, and the cells have ${from} and ${to}`);
    halves += from + to !== 100;
  }
  if (halves) defect(`${halves} of 8 callbacks were saved by half`);
  return 'each was saved whole';
});
