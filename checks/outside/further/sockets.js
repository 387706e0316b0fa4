// Promises 27, 28 and 54: the hooks of sockets, and their tokens.
const { sleep, until } = require('../util'), { uuid7 } = require('../client');

let count = 0;

module.exports = ({ cluster, client, load, dice, expect, call, during, show, seconds, usual }) => {
  /** Opens a socket, and waits for its hello. */
  async function open(edge, target) {
    const socket = { frames: [] };
    socket.link = await client.socket(edge, `/v1/objects/sundry/${target}`, frame => socket.frames.push(frame), code => socket.code = code);
    if (socket.link && await until(20, () => socket.frames.length || socket.code) && socket.frames[0]?.t === 'hello') return socket;
    socket.link?.close();
  }

  return {
    /** Visitors come, have the object whisper to them, and go, while a node dies. Three viewers stay, one at each edge. */
    async 'socket-hooks'() {
      const room = `room-${count++}`, admitted = [], viewers = await Promise.all(cluster.edges.map(edge => open(edge, `${room}?presence`)));
      await during(usual.kill(), 6, async () => {
        const visitor = `v${count++}`, socket = await open(load.dice.pick(cluster.edges), `${room}?visitor=${visitor}`);
        if (!socket) return sleep(300);
        admitted.push(visitor);
        socket.link.send(...['kept', 'dropped'].map(text => ({ t: 'call', id: text, method: 'whisper', args: { text, fail: text === 'dropped' }, key: uuid7() })));
        await until(20, () => socket.code || socket.frames.some(({ id }) => id === 'dropped'));
        await sleep(500);
        const messages = socket.frames.filter(({ t }) => t === 'message').map(({ data }) => data);
        expect(27, ['', 'kept'].includes(messages.join()) && socket.code !== 4409, `${visitor} got ${show(socket.frames)}`);
        socket.link.close();
      });
      await seconds(12);
      const { body } = await call(`sundry/${room}/room`), staying = viewers.filter(viewer => viewer && !viewer.code);
      for (const visitor of admitted) expect(27, body.connects?.[visitor] === 1, `onConnect ran ${body.connects?.[visitor] ?? 0} times for ${visitor}`);
      expect(28, body.oddity === '' && body.here === staying.length, `${staying.length} sockets are open, and the object has ${show({ ...body, connects: undefined })}`);
      for (const { frames, link } of staying) {
        const view = frames.findLast(({ t }) => t === 'presence');
        expect(28, view?.count === staying.length, `${staying.length} viewers are left, and one sees ${show(view)}`);
        link.close();
      }
    },

    /** Needs `--secure`. Each event says when its call was sent. */
    async 'token-expires'() {
      const room = `room-${count++}`, usualToken = client.token, exp = Math.floor(Date.now() / 1000) + 10, post = () => call(`sundry/${room}/add`, { by: 1, text: String(Date.now()) });
      await post();
      client.token = cluster.token({ exp });
      const opening = open(dice.pick(cluster.edges), room);
      client.token = usualToken;
      const socket = await opening;
      await during(until(25, () => socket?.code), 1, () => post().then(() => sleep(100)));
      const last = Number(socket?.frames.findLast(({ t }) => t === 'event')?.data);
      expect(54, socket?.code === 4401 && last < 1000 * exp + 1000, `the socket ended with ${socket?.code}, and had an event from ${last - 1000 * exp} ms after its token's end`);
    },
  };
};
