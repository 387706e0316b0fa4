// Promises 10, 11 and 46: each region has two nodes, and drains begin and are cancelled while nodes stop, freeze and restart, one of them with an old or empty disk.
// Give it a short --shrink-after and --repair-after. A majority is often away, and the judge knows no drains, so its verdicts on waits mean little.
const { now, until } = require('../util'), { REGIONS } = require('../cluster');

module.exports = ({ cluster, client, dice, say, spares, expect, show, seconds, kill, start }) => {
  const { pick, between, chance, shuffle } = dice, all = [...cluster.nodes, ...spares];
  const ask = (node, method, path) => client.request(node, method, path, { timeout: 4000 });
  const admin = (method, path) => ask(pick(all.filter(node => node.alive && !node.frozen)) ?? all[0], method, `/v1/admin/${path}`);

  async function drain(node, method) {
    const { status, body } = await admin(method, `nodes/${node.id}/drain`);
    say(`${method === 'POST' ? 'drain' : 'cancel the drain of'} ${node.id}: ${status} ${body?.code ?? ''}`);
  }

  async function settle() {
    let answers, groups;
    const isWhole = ({ leader, replicas }) => leader && new Set(replicas.map(id => id[0])).size === 3;
    const isSettled = await until(150, async () => {
      answers = await Promise.all(all.map(node => ask(node, 'GET', '/readyz')));
      for (const [i, { body }] of answers.entries()) if (/this node is draining/.test(body)) await drain(all[i], 'DELETE');
      await seconds(1);
      return answers.every(({ status }) => status === 200) && (groups = (await admin('GET', 'shards')).body)?.every?.(isWhole);
    });
    if (!isSettled) say(JSON.stringify([answers.map(({ body, error }) => body ?? error), (await admin('GET', 'status')).body]));
    expect(11, isSettled, `150 s after the faults, /readyz says ${answers.map(({ body, error }) => show(body ?? error))}`);
    for (const group of groups ?? []) expect(46, !isSettled || isWhole(group), show(group));
  }

  return {
    async churn() {
      if (!spares[0].child) {
        for (const spare of spares) spare.roles = ['store', 'coordinator'];
        await start(...spares);
        await seconds(20);
      }
      const forgetful = pick(all), busy = new Set(), jobs = [], draining = new Set();
      let hasForgotten = false;
      if (!forgetful.hasCopy || chance(0.5)) forgetful.hasCopy = await forgetful.copyDisk() ?? true;
      const steps = {
        async drain(node) { await drain(node, draining.delete(node) ? 'DELETE' : (draining.add(node), 'POST')); },
        async freeze(node) { say(`SIGSTOP ${node.id}`); node.freeze(); await seconds(pick([2, between(3, 20)])); say(`SIGCONT ${node.id}`); node.thaw(); },
        async restart(node) {
          if (chance(0.4)) { say(`SIGTERM ${node.id}`); await node.kill('SIGTERM'); } else await kill(node);
          if (node === forgetful && !hasForgotten) {
            const disk = pick(['old', 'old', 'empty']);
            hasForgotten = true;
            say(`${node.id} gets an ${disk} disk`);
            await node.forget(disk);
          }
          await seconds(pick([0, between(3, 25)]));
          await Promise.race([start(node), seconds(15)]);
        },
        async cut() {
          const [x, y] = shuffle(REGIONS).map(region => all.filter(node => node.region === region));
          say(`cut ${x[0].region}`);
          cluster.cut(x, chance(0.5) ? y : all.filter(node => !x.includes(node)), { how: pick(['silent', 'reset']) });
          await seconds(between(3, 12));
          cluster.heal();
        },
      };
      for (const end = now() + 60000; now() < end; await seconds(between(0.3, 5))) {
        const kind = pick(['drain', 'drain', 'drain', 'freeze', 'restart', 'restart', 'cut']), node = kind === 'restart' && !hasForgotten && chance(0.4) ? forgetful : pick(all);
        const needs = kind === 'cut' ? 'links' : kind === 'drain' ? undefined : node;
        if (needs && (busy.has(needs) || busy.size >= 3)) continue;
        if (needs) busy.add(needs);
        jobs.push(steps[kind](node).then(() => busy.delete(needs)));
      }
      await Promise.all(jobs);
      for (const node of all) expect(11, node.alive, `${node.id} ended by itself`);
      await settle();
    },
  };
};
