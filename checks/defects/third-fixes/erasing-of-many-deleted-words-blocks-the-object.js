// Happens: nearly all rows of a large FTS5 table are deleted, in small turns. An hour later the background rewrite merges most of the index in one turn, so calls wait for 14 s and more. On busy cores that turn is stopped after 5 s of work again and again, which quarantines the object.
// Should: the rewrite goes on in the background, in short turns, and the object keeps serving (docs/sql.md). With --control only 400 rows are deleted. The nodes' clocks skip the hour.
const { check, defect, control, say, sleep, THREE_NODES, request, write, read, must, show, jar } = require('../lib');
const { FLAGS, startWithClocks } = require('../lib/history');

const ROWS = Number(process.env.ROWS ?? 200_000), STEP = 400;

check(async () => {
  const { a, nodes } = await startWithClocks(THREE_NODES, { apps: [await jar(`${__dirname}/types/Mailbox.java`)], flags: FLAGS });
  for (let from = 0; from < ROWS; from += STEP) await must(write(a, 'mailbox/ann/fill', { from, rows: STEP }));
  say('filled');
  await must(write(a, 'mailbox/ann/stopAutomerge'));
  for (let from = 0; from < (control ? STEP : ROWS - STEP); from += STEP) await must(write(a, 'mailbox/ann/remove', { from, rows: STEP }));
  say(`deleted, and the index has ${await must(read(a, 'mailbox/ann/indexPages'))} pages`);
  for (const node of nodes) node.setClock(3700_000);
  for (const end = Date.now() + 70_000; Date.now() < end; await sleep(3000)) {
    const since = Date.now(), answer = await read(a, 'mailbox/ann/indexPages'), waited = Date.now() - since;
    const harm = (await request(a, 'GET', '/v1/admin/objects/mailbox/ann')).body?.harm;
    say(`a read gets ${show(answer)} in ${waited} ms${harm ? `, ${JSON.stringify(harm)}` : ''}`);
    if (answer.status === 500 && harm) defect(`the object is quarantined: ${answer.body.detail}`);
    if (waited > 8000) defect(`a read waited for ${waited} ms`);
  }
  return 'the object kept serving';
}, 900);
