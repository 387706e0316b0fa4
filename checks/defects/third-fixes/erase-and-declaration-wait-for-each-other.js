// `erase --from` a list, run while `jurisdiction add` is bringing those objects in, jams both: the purge waits for the objects' moves, and the moves for the purge.
// Both commands should end within seconds of each other's work, as they do when run one after the other.
const fs = require('fs');
const { check, defect, control, tmp, say, until, Cluster, THREE_NODES } = require('../lib');
const { command, urlOf } = require('../lib/backups');

const OBJECTS = 6000, EVERY = 3, PATIENCE_S = Number(process.env.PATIENCE_S ?? 240);
const name = i => `counter/eu/u${String(i).padStart(6, '0')}`, all = Array.from({ length: OBJECTS }, (_, i) => name(i));

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: ['--partitions=1', '--warm-up=false'], heap: '700m' }), { a } = cluster;
  const run = (...args) => { const running = command(...args, '--url', urlOf(a)); running.ended.then(status => running.status = status); return running; };
  fs.writeFileSync(`${tmp}/objects.jsonl`, all.map(object => JSON.stringify({ object, home: 'a', entries: [{ cell: 'total', value: 1 }] })).join('\n'));
  // A day's requests come in no particular order.
  fs.writeFileSync(`${tmp}/names`, all.map((_, i) => name(i * 2311 % OBJECTS)).slice(0, OBJECTS / EVERY).join('\n'));
  const importing = run('import', `${tmp}/objects.jsonl`);
  if (await importing.ended !== 0) throw new Error(importing.lastLine);

  const declaring = run('jurisdiction', 'add', 'eu', '--regions', 'a,b,c', '--prefix', 'eu/');
  await until(200, () => control ? declaring.status !== undefined : /being brought in/.test(declaring.output), 'the declaration');
  const erasing = run('erase', '--from', `${tmp}/names`), began = Date.now();
  await until(120, () => /Deleted/.test(erasing.output), 'the deletions');
  const haveEnded = () => declaring.status !== undefined && erasing.status !== undefined;
  const moves = () => [...declaring.output.matchAll(/(\d+) moves/g)].at(-1)?.[1];
  for (let waited = 0; waited < PATIENCE_S && !await until(20, haveEnded); waited += 20) say(`${moves()} moves begun. erase: ${erasing.lastLine}`);
  if (!haveEnded()) {
    const status = run('status');
    await status.ended;
    defect(`after ${PATIENCE_S} s, ${moves()} moves have begun for ${OBJECTS} objects. erase says "${erasing.lastLine}", jurisdiction add "${declaring.lastLine}", and status exits with ${status.status}`);
  }
  if (declaring.status || erasing.status) throw new Error(`${declaring.lastLine} ${erasing.lastLine}`);
  return `both had ended ${Math.round((Date.now() - began) / 1000)} s after erase began`;
}, PATIENCE_S + 400);
