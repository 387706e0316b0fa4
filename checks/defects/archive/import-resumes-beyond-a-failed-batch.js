// Happens: the node at --url dies during an import. The command says "To go on, give --from-line N", with an N beyond a batch that has failed. The resumed import exits with 0, and objects are missing.
// Should: all lines before N are loaded. It is a race, so it tries up to 16 times. With --control no node dies.
const fs = require('fs');
const { check, defect, control, say, tmp, until, THREE_NODES, Cluster, request, read, show } = require('../lib');
const { command } = require('../lib/backups');
const { FLAGS, mustRun, at } = require('../lib/history');

const LINES = 30000, ROUNDS = control ? 2 : 16, nameOf = (round, line) => `r${round}-${String(line).padStart(6, '0')}`;

check(async () => {
  const { a, b } = await Cluster.start(THREE_NODES, { flags: FLAGS, heap: '768m' }), file = `${tmp}/objects.jsonl`;
  async function namesOf(round) {
    const names = new Set();
    for (let after = ''; after !== null;) {
      const page = await until(30, async () => { const answer = await request(b, 'GET', `/v1/admin/objects/counter?prefix=r${round}-&limit=1000${after && `&after=${after}`}`); return answer.status === 200 && answer.body; }, 'a listing');
      page.names.forEach(name => names.add(name));
      after = page.next;
    }
    return names;
  }
  for (let round = 0; round < ROUNDS; round++) {
    // Runs of objects share their home, as those of one customer do.
    fs.writeFileSync(file, Array.from({ length: LINES }, (_, i) => `${JSON.stringify({ object: `counter/${nameOf(round, i + 1)}`, home: 'abc'[(i >> 8) % 3], entries: [{ cell: 'total', value: i + 1 }] })}\n`).join(''));
    // The short patience only saves waiting for the dead node.
    const importing = command('import', file, at(a), ...control ? [] : ['--patience=3s']);
    if (!control) {
      const line = 4000 + Math.floor(Math.random() * 4000);
      await until(90, async () => (await request(b, 'GET', `/v1/admin/objects/counter?prefix=${nameOf(round, line)}`)).body?.names?.length, 'the import to get going');
      await a.kill();
    }
    const status = await importing.ended, from = /--from-line (\d+)/.exec(importing.lastLine)?.[1];
    say(`the import exits with ${status}: ${/^\S*Exception.*\n(.*\n){0,4}/m.exec(importing.output)?.[0].replace(/\s+/g, ' ') ?? importing.lastLine.slice(-130)}`);
    if (!control) await a.start().ready();
    if (status !== 0 && !from) continue;
    const loaded = await namesOf(round), missing = Array.from({ length: (from ?? LINES + 1) - 1 }, (_, i) => i + 1).filter(line => !loaded.has(nameOf(round, line)));
    if (!missing.length) continue;
    const resumed = from && await mustRun('import', file, `--from-line=${from}`, at(a)), all = await namesOf(round);
    if (all.size < LINES) defect(`told to go on from line ${from}, the import ended with "${resumed?.lastLine}" and status 0, but ${LINES - all.size} objects are missing. That of line ${missing[0]} reads ${show(await read(b, `counter/${nameOf(round, missing[0])}/get`))}`);
  }
  return `in ${ROUNDS} imports, no line before the one to go on from was missing`;
}, 900);
