// Promises 79 to 81: homes follow their callers, and shares move between the shards of a region. The usual judge checks the objects' state meanwhile.
const { now, until } = require('../util'), { REGIONS } = require('../cluster'), { series } = require('../load');

let batch = 0;

module.exports = ({ cluster, client, load, dice, say, usual, expect, operate, during, show, seconds }) => {
  async function shardsOf(region) {
    const groups = await until(30, async () => (await client.request(cluster.edges[0], 'GET', '/v1/admin/shards')).body?.filter?.(group => group.kind === 'shard'));
    const ids = groups.filter(group => group.home === region).map(group => group.id);
    if (ids.length !== 2) throw new Error('move-shares needs --node-option=--shards-per-store=2');
    return ids;
  }

  async function homeOf(name) {
    return until(30, async () => (await client.request(load.dice.pick(cluster.edges), 'GET', `/v1/admin/objects/ledger/${name}`)).body?.home);
  }

  return {
    /** In every region an eighth of the names goes to and fro between two shards, during five of the usual faults. The command then moves all of them. */
    async 'move-shares'() {
      const regions = (await Promise.all(REGIONS.map(shardsOf))).map(shards => ({ shards, done: 0 }));
      const faults = async () => {
        for (const name of dice.shuffle(['kill', 'stutter', 'isolate-region', 'old-disk', 'backup'])) { await seconds(5); await usual[name](); }
      };
      await during(faults(), regions.length, async i => {
        const { shards, done } = regions[i], first = 128 * ((done >> 1) % 8);
        const path = `shards/${shards[done % 2]}/transfer?to=${shards[1 - done % 2]}&shares=${first}-${first + 127}`;
        const { status } = await client.request(load.dice.pick(cluster.edges), 'POST', `/v1/admin/${path}`, { about: { further: path } });
        if (status === 200) regions[i].done++; else await seconds(0.3);
      });
      say(`the regions completed ${regions.map(region => region.done).join(', ')} requests to move shares`);
      await Promise.all(regions.map(async ({ shards: [from, to] }) => {
        const { code, output } = await operate(cluster.edges[0], 'move-shares', from, to, '0-1023');
        expect(81, code === 0, `the shares of shard ${from} did not move to ${to}: ${output}`);
      }));
    },

    /** Objects are created in one region, and then called only from another. Put it first, since no home follows for five minutes after a region was silent. */
    async 'far-callers'() {
      const [home, far] = dice.shuffle(REGIONS), [near, distant] = [home, far].map(region => cluster.one('edge', region));
      const [free, asked, moved] = ['free', 'asked', 'moved'].map(kind => series(`${kind}${batch++}`, 4));
      const generated = await Promise.all(free.map(async () => (await client.request(near, 'POST', '/v1/names', { headers: { 'Tenure-Home': home } })).body.name));
      const all = [...free, ...asked, ...moved, ...generated];
      await Promise.all(all.map(name => load.attempt(load.operation(name, 'put', {}, asked.includes(name) ? { home } : {}), near)));
      await Promise.all(moved.map(name => load.move(name, home)));
      for (const name of all) expect(21, await homeOf(name) === home, `${name} was not created in ${home}`);

      const began = now(), haveFollowed = async () => { await seconds(1); return (await Promise.all(free.map(homeOf))).every(region => region === far); };
      const watch = async () => {
        expect(79, await until(120, haveFollowed), `not all of ${free} had followed their callers to ${far} after 120 s`);
        say(`waited ${Math.round((now() - began) / 1000)} s for homes to follow`);
        await seconds(20);
      };
      await during(watch(), all.length, i => Promise.all([load.attempt(load.operation(all[i], 'put'), distant), seconds(0.2)]));
      for (const name of [...asked, ...moved, ...generated]) {
        const found = await homeOf(name);
        expect(80, found === home, `${name} was to stay in ${home}, and is in ${show(found)}`);
      }
    },
  };
};
