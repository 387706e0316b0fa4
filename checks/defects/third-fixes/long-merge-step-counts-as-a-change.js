// Happens: a step of FTS5's merge that runs as upkeep is not marked as erasing. So a repeated import says that the untouched object "exists with another state" and exits with 1, and restore --type sets it back.
// Should: "The erasing of deleted SQL data or Yjs text is no change" (docs/history.md), and an import can be run again. With --control few rows are deleted, so no step is long.
const fs = require('fs');
const { check, defect, control, say, sleep, THREE_NODES, write, read, must, jar } = require('../lib');
const { FLAGS, ARCHIVE, startWithClocks, tenure, mustRun, moment, exportOf, at } = require('../lib/history');

const ROWS = 12_000, STEP = 400;

check(async () => {
  const { a, nodes } = await startWithClocks(THREE_NODES, { apps: [await jar(`${__dirname}/types/Inbox.java`)], flags: [...FLAGS, `--archive=${ARCHIVE}`] });
  for (let from = 0; from < ROWS; from += STEP) await must(write(a, 'inbox/ann/fill', { from, rows: STEP }));
  await must(write(a, 'inbox/ann/stopAutomerge'));
  for (let from = 0; from < (control ? STEP : ROWS); from += STEP) await must(write(a, 'inbox/ann/remove', { from, rows: STEP - (from ? 0 : 5) }));
  const past = await moment();
  await sleep(5000);
  const { folder } = await exportOf(ARCHIVE), file = `${folder}/copy.jsonl`;
  fs.writeFileSync(file, fs.readFileSync(`${folder}/objects.jsonl`, 'utf8').replace('inbox/ann', 'inbox/copy'));
  await mustRun('import', file, at(a));
  await sleep(15000);
  const again = await tenure('import', file, at(a));
  for (const node of nodes) node.setClock(3700_000);
  await sleep(15000);
  say(`the index has ${await must(read(a, 'inbox/ann/indexPages'))} pages`);
  const { output } = await mustRun('restore', ARCHIVE, `--at=${past}`, '--type=inbox', at(a));
  const wrong = [again.status && `the repeated import says: ${again.lastLine}`, output.includes('Restored inbox/ann') && 'restore --type has set back the untouched object'].filter(Boolean);
  if (wrong.length) defect(wrong.join(', and '));
  return 'both commands left the objects alone';
}, 400);
