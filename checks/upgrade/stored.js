// State, events and the results of keys in Quillroom's types, which every release has.
const { isDeepStrictEqual } = require('util');
const { defect, say, together, until, connect, write, read, must, newKey, show } = require('../defects/lib');

const NAMES = 30, WRITES = 5;
const value = i => ({ text: `é😀 ${'x'.repeat(100 * i)}`, weight: 1.5, tags: [null, true] });
const writesOf = (name, i) => [[`counter/${name}/add`, { by: i + 1 }], [`register/${name}/set`, { value: value(i) }],
  [`chat/${name}/post`, { text: `post ${i}`, author: 'é' }], [`board/${name}/put`, { id: `shape ${i}`, shape: value(i) }]];
const readsOf = name => [`counter/${name}/get`, `register/${name}/get`, `chat/${name}/history?limit=100`, `board/${name}/snapshot`];

/** Fills the objects, and gives a function that demands the same answers of a later cluster. */
async function store(cluster) {
  const repeats = [];
  await together(NAMES, async n => {
    const node = cluster.nodes[n % 3], name = `stored-${n}`;
    const note = async (call, ask) => repeats.push({ call, ask, first: await must(ask()) });
    for (let i = 0; i < WRITES; i++) {
      for (const [call, args] of writesOf(name, i)) {
        const key = i % 2 ? newKey() : `opaque-${i}`;
        await note(call, () => write(node, call, args, { key }));
      }
    }
    for (const call of readsOf(name)) await note(call, () => read(node, call));
  });
  return async () => {
    await together(NAMES, async lane => {
      for (const { call, ask, first } of repeats.filter((_, i) => i % NAMES === lane)) {
        const answer = await ask();
        if (answer.status !== 200 || !isDeepStrictEqual(answer.body, first)) defect(`${call} gave ${JSON.stringify(first)}, and now gives ${show(answer)}`);
      }
    });
    say(`${4 * NAMES} objects have their state, and ${4 * NAMES * WRITES} keys their results`);
  };
}

/** A restored cluster resets old sockets, so this is only for one that has kept its disks. */
async function requireOldEvents(cluster) {
  const socket = await connect(cluster.a, 'chat/stored-0?after=0');
  if (!await until(10, () => socket.text.includes('post 0') && socket.text.includes(`post ${WRITES - 1}`))) defect(`a socket got ${socket.text}`);
  socket.tcp.destroy();
}

module.exports = { store, requireOldEvents };
