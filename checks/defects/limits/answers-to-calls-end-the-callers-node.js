// 2,000 objects each read two documents of 1 MB from another region, by calls. No budget counts the answers, so their node runs out of memory and ends.
// Every buffer should be bounded, and the excess be refused with a retryable error. With --control the clients read the documents themselves.
const fs = require('fs');
const { check, defect, control, say, sleep } = require('../lib'), { start, Clients } = require('./lib/folders');
const { HEAP = '1g', CLIENTS = 2000, DOCUMENTS = 2 } = process.env;

check(async () => {
  const cluster = await start(HEAP, Number(DOCUMENTS), 1e6, 'b'), { nodes } = cluster;
  const clients = control ? new Clients(cluster, { whole: true }, i => `doc${i % DOCUMENTS}/text`) : new Clients(cluster, { documents: Number(DOCUMENTS), whole: true, ledger: '' });
  const ended = () => nodes.filter(it => !it.alive);
  clients.growTo(5);
  await sleep(8000);
  const calm = clients.take();
  say(`5 clients: ${JSON.stringify(calm)}`);
  if (!calm[200] || calm[500]) throw new Error('a few clients are not served');
  clients.growTo(Number(CLIENTS));
  for (let round = 0; round < 7 && !ended().length; round++) {
    await sleep(8000);
    say(`${CLIENTS} clients: ${JSON.stringify(clients.take())}; ended: ${ended().map(it => it.id)}`);
  }
  if (!ended().length) return 'no node ended';
  if (!ended().every(it => /OutOfMemoryError/.test(fs.readFileSync(`${it.data}.log`, 'utf8')))) throw new Error(`a node ended otherwise: ${ended().map(it => it.lastWords)}`);
  defect(`${ended().map(it => it.id)} ran out of memory, and ended`);
});
