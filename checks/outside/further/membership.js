// Promise 46: a node of every role is replaced by a new one, while the cluster serves. Each region has one spare.
const { until } = require('../util');

module.exports = ({ cluster, client, dice, say, spares, expect, operate, show, seconds, kill, start }) => {
  function choose() {
    const spare = dice.pick(spares.filter(node => !node.child));
    return { spare, old: cluster.inRegion(spare.region)[0], other: dice.pick(cluster.nodes.filter(node => node.region !== spare.region)) };
  }

  /** Removes `old`, and then shows that the spare has taken its place: another region dies. */
  async function replace({ old, spare, other }) {
    let result;
    for (const list of [cluster.nodes, cluster.edges]) list[list.indexOf(old)] = spare;
    old.told ||= 'removed';
    say(`remove ${old.id}`);
    await until(60, async () => (result = await operate(other, 'remove', old.id)).code === 0);
    expect(46, result.code === 0, `${old.id} could not be removed: ${result.output}`);
    expect(46, await until(30, () => !old.alive), `${old.id} went on after it was removed`);

    let groups;
    const isWhole = ({ leader, replicas }) => leader && replicas.length === 3 && cluster.nodes.every(node => replicas.includes(node.id));
    const isDone = await until(180, async () => (groups = (await client.request(other, 'GET', '/v1/admin/shards')).body)?.every?.(isWhole)
      && (await client.request(spare, 'GET', '/readyz')).status === 200);
    expect(46, isDone, `not every group had one replica in each region after 180 s: ${show(groups?.filter?.(group => !isWhole(group)))}`);

    await old.kill();
    start(old);
    old.told = 'removed';
    expect(46, await until(40, () => !old.alive), `the removed id ${old.id} was not refused`);
    await old.kill();
    await kill(other); await seconds(14); await start(other);
  }

  return {
    /** Another region pauses twice while the replicas move. */
    async 'join-and-drain'() {
      const { old, spare, other } = choose();
      await start(spare);
      say(`drain ${old.id}`);
      const draining = operate(other, 'drain', old.id);
      for (let i = 0; i < 2; i++) { await seconds(dice.between(2, 5)); other.freeze(); await seconds(2); other.thaw(); }
      const { code, output } = await draining;
      expect(46, code === 0, `the drain of ${old.id} failed: ${output}`);
      await replace({ old, spare, other });
    },

    /** The spare takes over the dead node's addresses, and that node stays in the map for a minute. */
    async 'reuse-address'() {
      const { old, spare, other } = choose();
      await kill(old);
      Object.assign(spare, { port: old.port, advertised: old.advertised, http: old.http });
      for (const list of [cluster.nodes, cluster.edges]) list[list.indexOf(old)] = spare;
      await Promise.all([start(spare), seconds(75)]);
      say(`remove ${old.id}`);
      expect(46, await until(60, async () => (await operate(other, 'remove', old.id)).code === 0), `${old.id} could not be removed`);
      await seconds(30);
    },

    async 'replace-dead-node'() {
      const { old, spare, other } = choose();
      await kill(old); await seconds(5); await start(spare); await seconds(10);
      await replace({ old, spare, other });
    },
  };
};
