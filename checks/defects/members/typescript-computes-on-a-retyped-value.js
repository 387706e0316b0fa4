// Happens: a map's values change from text to numbers. The new code adds 1 to the stored "1", and saves "11". It also replaces such a value unseen.
// Should: both are refused, and the first version still finds its value (30, 51). (--control keeps the type.)
const fs = require('fs');
const { check, defect, control, write, must, show, build, deploy, force, tmp, Cluster, THREE_NODES } = require('./lib-typescript');

function bundle(type, one) {
  const file = `${fs.mkdtempSync(`${tmp}/src-`)}/box.ts`;
  fs.writeFileSync(file, `import { DurableObject } from "tenure-objects";
    export class Box extends DurableObject {
      #counts = this.map<${type}>("counts");
      put() { this.#counts.set("k", ${one}); }
      add() { this.#counts.set("k", this.#counts.get("k")! + ${one}); }
      get() { return this.#counts.get("k"); }
    }`);
  return build(file);
}

check(async () => {
  const first = await (control ? bundle('number', '+1') : bundle('string', '"1"')), second = await bundle('number', '2 - 1');
  const { a } = await Cluster.start(THREE_NODES, { apps: [first], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'box/x/put'));
  await (control ? deploy : force)(a, second);
  for (const method of ['add', 'put']) {
    const answer = await write(a, `box/x/${method}`);
    if ((answer.status === 500) === control) defect(`${method} gives ${show(answer)}`);
  }
  await deploy(a, first, '--forget', 'box');
  const value = await must(write(a, 'box/x/get'));
  if (value !== (control ? 1 : '1')) defect(`the first version finds ${JSON.stringify(value)}`);
  return `the first version finds ${JSON.stringify(value)}`;
});
