// Clients that each ask a Folder of their own to sum up some documents, and that obey Retry-After.
const path = require('path');
const { sleep, together, request, write, must, newKey, Cluster, THREE_NODES, jar } = require('../../lib');

async function start(heap, documents, length, home = 'a') {
  const flags = ['--partitions', '1', '--warm-up=false', '--cache-bytes=200000000', '--rtt=a-b=30,a-c=30,b-c=30'];
  const cluster = await Cluster.start(THREE_NODES, { heap, flags, apps: [await jar(path.resolve(__dirname, '../types/Folder.java'))] });
  await together(documents, i => must(write(cluster[home], `folder/doc${i}/fill`, { length })));
  return cluster;
}

class Clients {
  count = 0;
  #answers = {};
  constructor(cluster, args, callOf = i => `r${i}/sum`) { Object.assign(this, { cluster, callOf, body: JSON.stringify(args) }); }
  growTo(count) { while (this.count < count) this.#run(this.count++); }
  /** The number of answers of each status since the last time. */
  take() { try { return this.#answers; } finally { this.#answers = {}; } }

  async #run(i) {
    await sleep(Math.random() * 3000);
    for (let key = newKey(); ;) {
      const edge = this.cluster.nodes.find(it => it.alive) ?? this.cluster.a;
      const { status, body } = await request(edge, 'POST', `/v1/objects/folder/${this.callOf(i)}`, { body: this.body, headers: { 'Content-Type': 'application/json', 'Idempotency-Key': key } });
      this.#answers[status] = (this.#answers[status] ?? 0) + 1;
      if (status && !body?.retryable) key = newKey();
      if (status !== 200) await sleep(1000 + Math.random() * 1000);
    }
  }
}

module.exports = { start, Clients };
