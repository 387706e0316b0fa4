// Records whether a host's Node processes end with it.
const fs = require('fs/promises');
const { sleep } = require('../util');

const GRACE_MS = 5000;

const read = path => fs.readFile(path, 'utf8').catch(() => '');

/** When a living process started, or nothing. That tells it from a later process or thread with the same id. */
async function startOf(pid) {
  const stat = await read(`/proc/${pid}/stat`), fields = stat.slice(stat.lastIndexOf(')') + 2).split(' ');
  return fields[0] === 'Z' ? undefined : fields[19];
}

async function childrenOf(pid) {
  const threads = await fs.readdir(`/proc/${pid}/task`).catch(() => []);
  const lists = await Promise.all(threads.map(thread => read(`/proc/${pid}/task/${thread}/children`)));
  const children = await Promise.all((lists.join(' ').match(/\d+/g) ?? []).map(async id => ({ id, start: await startOf(id) })));
  return children.filter(({ start }) => start);
}

async function watchForOrphans(node, client, isRunning) {
  let last;
  for (; isRunning(); await sleep(2000)) {
    if (last && (last.child !== node.child || !node.alive)) {
      await sleep(GRACE_MS);
      const alive = await Promise.all(last.children.map(async ({ id, start }) => await startOf(id) === start));
      client.record('mark', { what: 'host ended', id: node.id, orphans: last.children.filter((_, i) => alive[i]).map(({ id }) => id) });
      last = undefined;
    }
    const { child } = node;
    const children = node.alive ? await childrenOf(child.pid) : [];
    if (children.length) last = { child, children };
  }
}

module.exports = { watchForOrphans };
