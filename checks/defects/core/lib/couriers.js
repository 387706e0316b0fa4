// Senders whose last messages are saved, and still on their way, when their host is lost.
const { sleep, say, until, together, read, must } = require('../../lib');
const { Line, names } = require('../../lib/outage');

const SENDERS = 100;

async function call(node, path, args, home) {
  const line = new Line(node), answer = await line.post(`courier/${path}`, JSON.stringify(args), undefined, home);
  if (answer.status !== 200) throw new Error(`${path} got ${answer.status} ${answer.text}`);
  line.tcp.destroy();
}

/** Objects in a send to objects in c for 5 s. Nobody calls them afterwards. Gives how many messages of each were acknowledged. */
async function sendUntil(a, c, end) {
  await together(SENDERS, i => call(c, `to${i}/receive`, { count: 0 }, 'c'));
  await sleep(end - 5000 - Date.now());
  const acknowledged = names(SENDERS, () => 0);
  acknowledged.forEach(async (_, i) => {
    await sleep(40 * i);
    for (const line = new Line(a); Date.now() < end;) {
      const answer = await line.post(`courier/from${i}/post`, `{"to":"to${i}"}`, undefined, 'a');
      if (answer.status === 200) acknowledged[i] = Number(answer.text);
    }
  });
  await sleep(end - Date.now());
  return acknowledged;
}

/** The seconds from `since` until every receiver has those messages, or until this gives up. */
async function secondsUntilDelivered(c, acknowledged, since) {
  let waiting = names(SENDERS, i => i), seconds, saidSeconds = 0;
  await until(200, async () => {
    waiting = (await Promise.all(waiting.map(async i => await must(read(c, `courier/to${i}/received`)) >= acknowledged[i] ? [] : [i]))).flat();
    seconds = Math.round((Date.now() - since) / 1000);
    if (seconds >= saidSeconds + 10) { saidSeconds = seconds; say(`${waiting.length} of ${SENDERS} receivers still lack acknowledged messages`); }
    await sleep(500);
    return !waiting.length;
  });
  return seconds;
}

module.exports = { call, sendUntil, secondsUntilDelivered };
