// Happens: a TypeScript value has a combination of an enum's flags. Another member is edited in the export, and the line keeps its notes, which have "#3". The import refuses it: "is of none of its declared types".
// Should: "If you edit a value, remove its stored, and keep its version and any notes" (docs/changes.md) gives a line that is taken, since the code stores and reads that value. (With --control it has one flag.)
const fs = require('fs');
const { check, defect, control, tmp, Cluster, THREE_NODES, SMALL, build, run, write, read, must, ARCHIVE } = require('./lib');

const TYPES = `import { DurableObject, readOnly } from "tenure-objects";
  enum Right { Read = 1, Write = 2 }
  export class Member extends DurableObject {
    #grants = this.map<{ owner: string; rights: Right }>("grants");
    fill() { this.#grants.set("1", { owner: "ann", rights: Right.Read ${control ? '' : '| Right.Write'} }); }
    @readOnly grant() { return this.#grants.get("1"); }
  }`;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, flags: [...SMALL.flags, '--partitions=1', `--archive=${ARCHIVE}`], apps: [await build(TYPES)] });
  const tenure = (...args) => run(`${SMALL.tree}/tenure`, args);
  await must(write(a, 'member/original/fill'));
  await tenure('export', ARCHIVE, `${tmp}/out`, '--type=member');
  fs.writeFileSync(`${tmp}/in.jsonl`, fs.readFileSync(`${tmp}/out/objects.jsonl`, 'utf8').replace('/original', '/copy').replaceAll('"ann"', '"anne"').replace(/,"stored":"[^"]*"/g, ''));
  const imported = await tenure('import', `${tmp}/in.jsonl`, `--url=http://127.0.0.1:${a.http}`);
  if (imported.status) defect(imported.output);
  return `it reads as ${JSON.stringify(await must(read(a, 'member/copy/grant')))}`;
});
