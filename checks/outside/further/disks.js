// Two disks forget at once. The third has every acknowledged write, so the usual judge must find none lost.
const fs = require('fs');

module.exports = ({ cluster, dice, say, seconds, kill, start }) => {
  /** All three end. The last writes before that need `keeper`, so it is not behind. The other two then start first, with the given disks. */
  async function forgetTwo([x, y, keeper], disks) {
    await kill(x); await seconds(12); await kill(y, keeper);
    say(`${x.id} gets an ${disks[0]} disk, and ${y.id} an ${disks[1]} one`);
    await x.forget(disks[0]); await y.forget(disks[1]);
    await Promise.all([start(x, y), seconds(25).then(() => start(keeper))]);
  }

  return {
    async 'two-old-disks'() {
      const order = dice.shuffle(cluster.nodes);
      await order[0].copyDisk(); await order[1].copyDisk(); await seconds(8);
      await forgetTwo(order, ['old', 'old']);
    },

    async 'old-and-empty-disks'() {
      const order = dice.shuffle(cluster.nodes);
      await order[1].copyDisk(); await seconds(8);
      await forgetTwo(order, ['empty', 'old']);
    },

    /** The copies are from a time when those two were the only voters. */
    async 'old-disks-of-two-voters'() {
      const order = dice.shuffle(cluster.nodes), [x, y, keeper] = order;
      await kill(keeper); await seconds(55);
      await x.copyDisk(); await y.copyDisk(); await start(keeper); await seconds(8);
      await forgetTwo(order, ['old', 'old']);
    },

    /** Only two disks have the latest writes, and their nodes start before they are mounted. */
    async 'two-missing-volumes'() {
      const [x, y, behind] = dice.shuffle(cluster.nodes);
      await kill(behind); await seconds(12); await kill(x, y);
      for (const node of [x, y]) { fs.renameSync(node.data, `${node.data}.volume`); await node.forget('empty'); }
      start(x, y, behind); await seconds(25);
      for (const node of [x, y]) {
        await kill(node); await node.forget('volume');
        fs.rmSync(`${node.data}.volume`, { recursive: true });
        start(node); await seconds(12);
      }
      await Promise.all(cluster.nodes.map(node => node.ready));
    },
  };
};
