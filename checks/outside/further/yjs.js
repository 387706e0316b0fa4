// Promise 29. Each visitor opens a document with the unmodified client, adds one coloured line, and leaves for good, so nobody can upload a lost line again.
// A line that somebody other than its author has seen must be there, with its colour, for everybody who comes later.
const fs = require('fs'), { sleep, until } = require('../util');

let count = 0;

module.exports = ({ cluster, client, load, say, expect, during, usual }) => ({
  async yjs() {
    if (cluster.options.secure) throw new Error('these editors have no token');
    const { npm } = require('../../defects/lib/yjs');
    fs.rmSync(require('../../defects/lib/check').tmp, { recursive: true, force: true }); // that library makes a folder as it is loaded
    const Y = npm('yjs'), { WebsocketProvider } = npm('y-websocket'), rooms = [0, 1].map(() => ({ name: `paper-${count++}`, seen: new Set() }));
    const linesOf = text => new Set(text.toDelta().flatMap(({ insert, attributes }) => Array.from(insert.matchAll(/<(\d+)>/g), ([, id]) => `${id} in ${attributes?.color}`)));

    async function visit({ name, seen }) {
      const owed = [...seen], doc = new Y.Doc(), text = doc.getText('text'), id = count++;
      const provider = new WebsocketProvider(`ws://127.0.0.1:${load.dice.pick(cluster.edges).http}/yjs`, name, doc, { WebSocketPolyfill: npm('ws'), disableBc: true });
      let lines;
      provider.once('sync', () => lines = linesOf(text));
      if (await until(10, () => lines)) {
        const missing = owed.filter(line => !lines.has(line)), spoilt = [...lines].filter(line => !/^(\d+) in c\1$/.test(line));
        client.record('yjs', { name, lines: lines.size, length: text.length });
        expect(29, !missing.length && !spoilt.length, `${name} lacks ${missing.slice(0, 5)}, which others had seen, or has the wrong colour in ${spoilt.slice(0, 5)}`);
        for (const line of lines) seen.add(line);
        text.insert(text.length, `<${id}>`.padEnd(id % 10 ? 50 : 100000, 'lorem '), { color: `c${id}` });
        await sleep(load.dice.between(0, 1500));
      }
      provider.destroy();
      doc.destroy();
      return lines;
    }

    await during(usual.kill().then(usual.stutter).then(usual['isolate-region']), 4, i => visit(rooms[i % 2]));
    for (const room of rooms) expect(29, await until(40, () => visit(room)) && room.seen.size, `${room.name} could not be opened at the end, or is empty`);
    say(`the documents have ${rooms.map(({ seen }) => seen.size).join(' and ')} lines`);
  },
});
