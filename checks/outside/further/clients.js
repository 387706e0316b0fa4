// Promise 51. The product's three clients append to tapes and follow them, through proxies that lose requests and answers, while nodes fail.
// What they said of each call is then compared with the tapes, which the check reads by itself.
const fs = require('fs'), net = require('net'), path = require('path'), readline = require('readline'), { spawn, execFile } = require('child_process'), { once } = require('events');
const { now, sleep, until, each } = require('../util');

const USUAL_MS = 30000, LOSS = 0.04;
let count = 0;

/** Passes a client's bytes to an edge. Now and then it ends the connection in place of passing on what came, in either direction. */
async function lossyProxy(edge, isLost) {
  const server = net.createServer({ noDelay: true }, near => {
    const far = net.connect({ host: '127.0.0.1', port: edge.http, noDelay: true });
    for (const [from, to] of [[near, far], [far, near]]) {
      from.on('data', data => isLost() ? from.destroy() : to.write(data)).on('error', () => {}).on('close', () => to.end());
    }
  }).listen(0, '127.0.0.1').unref();
  await once(server, 'listening');
  return `http://127.0.0.1:${server.address().port}`;
}

/** Starts a program that ends with the check at the latest, and passes on each line that it prints. */
function follow(program, args, onLine) {
  const child = spawn(program, args, { stdio: ['pipe', 'pipe', 'ignore'] });
  process.on('exit', () => child.kill('SIGKILL'));
  readline.createInterface({ input: child.stdout }).on('line', onLine);
  return child;
}

/** Each client gives `append(id, ms, key)`, whose result is `[outcome, detail]`, and `close()`. It calls `onEvent(number, id)`. */
const CLIENTS = {
  /** It is the bundle that Quillroom's page uses. */
  async typescript({ dir }, edges, name, onEvent) {
    const { npm } = require('../../defects/lib/yjs');
    fs.rmSync(require('../../defects/lib/check').tmp, { recursive: true, force: true }); // that library makes a folder as it is loaded
    globalThis.WebSocket ??= npm('ws');
    fs.copyFileSync('examples/quillroom/web/tenure-client.js', `${dir}/tenure-client.mjs`);
    const tape = new (await import(`${dir}/tenure-client.mjs`)).Tenure({ edges }).object('tape', name);
    const subscription = tape.subscribe({ after: 0, onEvent: (id, number) => onEvent(number, id) });
    subscription.closed.catch(error => onEvent(NaN, String(error)));
    const outcomeOf = error => ({ RefusedError: ['refused', error.code], OutcomeUnknownError: ['unknown', error.key] })[error.name] ?? ['threw', String(error)];
    return { append: (id, timeoutMs, key) => tape.call('append', { id }, { timeoutMs, key }).then(number => ['ok', number], outcomeOf), close: () => subscription.close() };
  },

  java({ jdk }, edges, name, onEvent) {
    const waiting = new Map();
    const child = follow(`${jdk}/bin/java`, ['-Xmx256m', '-cp', 'tools/target/lib/*', path.join(__dirname, 'JavaUser.java'), edges.join(), name], line => {
      const [first, ...rest] = line.split(' ');
      if (first === 'event') onEvent(Number(rest[0]), rest[1]); else waiting.get(first)(rest);
    });
    return { append: (id, ms, key = '-') => new Promise(resolve => { waiting.set(id, resolve); child.stdin.write(`${id} ${ms} ${key}\n`); }), close: () => child.kill() };
  },

  shell(_, edges, name, onEvent) {
    const target = [`tape/${name}`, '--edge', edges.join()];
    const watch = follow('./tenure', ['watch', ...target, '--after', '0'], line => { const { seq, data } = JSON.parse(line); onEvent(seq, data); });
    const append = (id, ms, key) => new Promise(resolve => execFile('./tenure', ['call', ...target, 'append', `id=${id}`, `--timeout=${ms / 1000}`, ...key ? ['--key', key] : []],
      (error, stdout, stderr) => resolve({ 0: ['ok', stdout], 1: ['refused', /^tenure: (\w+)/m.exec(stderr)?.[1]], 3: ['unknown', /--key (\S+)/.exec(stderr)?.[1]] }[error?.code ?? 0] ?? ['threw', stderr])));
    return { append, close: () => watch.kill() };
  },
};

module.exports = ({ cluster, client, load, dice, say, jdk, expect, call, during, show, seconds, kill, start, usual }) => {
  let isLossy = true;

  async function open(kind, urls) {
    const name = `${kind}-${count++}`, events = [];
    return { kind, name, events, calls: [], ...await CLIENTS[kind]({ dir: cluster.dir, jdk }, urls, name, (number, id) => events.push([number, id])) };
  }

  /** Half of the calls are given too little time, so that they end at all sorts of moments. */
  async function appendOne(user, isOwed) {
    const id = `c${count++}${load.dice.chance(0.1) ? '!' : ''}`, ms = load.dice.chance(0.5) ? USUAL_MS : Math.round(load.dice.between(20, 1500)), t0 = now();
    const [outcome, detail] = await user.append(id, ms);
    user.calls.push({ id, outcome, detail });
    client.record('client', { kind: user.kind, id, ms, t0, outcome, detail });
    if (isOwed && ms === USUAL_MS) expect(51, outcome === 'ok' || detail === 'rejected', `${user.kind} did not fail over: ${id} ended as ${outcome} ${detail} after ${Math.round(now() - t0)} ms`);
    await sleep(user.kind === 'shell' ? 1000 : 400); // a tape stays within the 4,096 events that are kept
  }

  /** The edge that every client lists first is harmed for longer than a call may take. While it is silent the others lose nothing, or a client would rightly come back to it. */
  async function harmFirstEdge([first, ...others]) {
    await seconds(8);
    await kill(first); await seconds(32); await start(first); await seconds(8);
    isLossy = false;
    await seconds(12); // the clients return to it
    say(`SIGSTOP ${first.id}`); first.freeze(); await seconds(32); first.thaw(); await seconds(12);
    say(`cut ${first.id} off`); cluster.cut([first], others); await seconds(32); cluster.heal(); await seconds(5);
    isLossy = true;
  }

  async function judge({ kind, name, calls, events, append, close }) {
    const tape = async () => (await call(`tape/${name}/all`)).body, before = await tape();
    const numbersOf = (id, entries) => entries.flatMap((entry, i) => entry === id ? [i + 1] : []).join();
    await each(calls, 3, async ({ id, outcome, detail }) => {
      const found = numbersOf(id, before);
      expect(51, { ok: found === String(Number(detail)), refused: !found, unknown: !found.includes(',') }[outcome], `${kind} said "${outcome} ${detail}" of ${id}, and the tape has it at [${found}]`);
      if (outcome !== 'unknown') return;
      const [again, result] = await append(id, USUAL_MS, detail), after = numbersOf(id, await tape());
      expect(51, id.endsWith('!') ? result === 'rejected' && !after : again === 'ok' && after === String(Number(result)) && (!found || found === after),
        `${kind} repeated ${id} under its key, and said "${again} ${result}"; the tape had it at [${found}], and now at [${after}]`);
    });
    const entries = await tape(), tally = outcome => calls.filter(it => it.outcome === outcome).length;
    await until(30, () => events.length >= entries.length);
    close();
    const wrong = events.findIndex(([number, id], i) => number !== i + 1 || id !== entries[i]);
    expect(51, wrong < 0 && events.length === entries.length, `${kind} got ${events.length} of ${entries.length} events, and ${show(events[wrong])} as number ${wrong + 1}`);
    expect(51, tally('ok') && tally('unknown'), `${kind} was not put to the test`);
    say(`${kind}: ${tally('ok')} calls succeeded, ${tally('refused')} were refused and ${tally('unknown')} had an unknown outcome; ${events.length} events`);
  }

  return {
    async 'own-clients'() {
      if (cluster.options.secure) throw new Error('these clients have no token');
      const edges = dice.shuffle(cluster.edges), urls = await Promise.all(edges.map(edge => lossyProxy(edge, () => isLossy && load.dice.chance(LOSS))));
      const users = await Promise.all(Object.keys(CLIENTS).map(kind => open(kind, urls)));
      const use = (faults, isOwed) => Promise.all(users.map(user => during(faults, user.kind === 'shell' ? 1 : 4, () => appendOne(user, isOwed))));
      await use(harmFirstEdge(edges), true);
      await use(usual['all-killed']().then(usual.stutter), false);
      await seconds(16); // a call that was given up may still be on its way
      await Promise.all(users.map(judge));
    },
  };
};
