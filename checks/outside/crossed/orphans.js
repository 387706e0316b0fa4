// Records whether a host's Node processes end with it.
const fs = require('fs/promises');
const { sleep } = require('../util');

const GRACE_MS = 5000;

const read = path => fs.readFile(path, 'utf8').catch(() => '');
const isAlive = async pid => /\) [^Z]/.test(await read(`/proc/${pid}/stat`));

async function childrenOf(pid) {
  const threads = await fs.readdir(`/proc/${pid}/task`).catch(() => []);
  const lists = await Promise.all(threads.map(thread => read(`/proc/${pid}/task/${thread}/children`)));
  return lists.join(' ').match(/\d+/g) ?? [];
}

async function watchForOrphans(node, client, isRunning) {
  let last;
  for (; isRunning(); await sleep(2000)) {
    if (last && (last.child !== node.child || !node.alive)) {
      await sleep(GRACE_MS);
      const alive = await Promise.all(last.children.map(isAlive));
      client.record('mark', { what: 'host ended', id: node.id, orphans: last.children.filter((_, i) => alive[i]) });
      last = undefined;
    }
    const { child } = node;
    const children = node.alive ? await childrenOf(child.pid) : [];
    if (children.length) last = { child, children };
  }
}

module.exports = { watchForOrphans };
