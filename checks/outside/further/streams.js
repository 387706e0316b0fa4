// Promises 143 to 146. Effects save steps and stream them, clients follow the events over HTTP, and kept instances set timers, through moves and three faults.
const fs = require('fs'), http = require('http'), { setMaxListeners } = require('events');
const { now, sleep, until, file } = require('../util'), { uuid7 } = require('../client'), { REGIONS } = require('../cluster'), { series } = require('../load');

/** Gives the `status`, the `text` so far, and whether the body `isWhole`. */
function stream(edge, path, { body, headers, signal, onText }) {
  return new Promise(resolve => {
    const got = { status: 0, text: '', isWhole: false };
    http.request({ host: '127.0.0.1', port: edge.http, method: body ? 'POST' : 'GET', path: `/v1/http/${path}/`, headers, signal, agent: false }, response => {
      got.status = response.statusCode;
      response.setEncoding('utf8').on('data', text => { got.text += text; if (got.status === 200) onText?.(text); })
        .on('error', () => {}).on('close', () => resolve({ ...got, isWhole: response.complete }));
    }).on('error', () => got.status || resolve(got)).end(body);
  });
}

/** Files lines of words under their first two. */
function byStart(lines) {
  const found = new Map();
  for (const [kind, id, ...rest] of lines.map(line => line.split(' '))) file(found, `${kind} ${id}`, rest);
  return key => found.get(key) ?? [];
}

let batch = 0;

module.exports = ({ cluster, client, load, dice, say, usual, expect, call, during, show, seconds }) => ({
  async streams() {
    const { pick, chance, between } = load.dice, stop = new AbortController(), all = async path => (await call(`${path}/all`)).body;
    const springs = series(`spring/s${batch++}`, 6).map(path => ({ path, bodies: [], listeners: [] })), clocks = series(`timed-spring/t${batch++}`, 3);
    let count = 0;
    setMaxListeners(0, stop.signal);

    async function pour({ path, bodies }) {
      const id = `p${count++}`, got = await stream(pick(cluster.edges), path, { body: id, headers: { 'Idempotency-Key': uuid7() }, signal: AbortSignal.timeout(60000) });
      if (got.status === 200) bodies.push({ id, ...got });
      if (got.status === 200 && got.isWhole) expect(144, (await all(path)).includes(`ended ${id} ${got.text}`), `${id} of ${path} ended properly as ${got.text}, before that outcome was saved`);
      await seconds(0.3);
    }

    async function listen({ path, listeners }) {
      const events = [];
      listeners.push(events);
      for (; !stop.signal.aborted; await sleep(300)) {
        const edge = pick(cluster.edges), child = edge.child, began = now();
        let rest = '';
        const { status } = await stream(edge, path, { signal: stop.signal, headers: events.length ? { 'Last-Event-ID': events.at(-1).id } : {}, onText(text) {
          const blocks = (rest + text).split('\n\n');
          rest = blocks.pop();
          for (const block of blocks) {
            const field = name => new RegExp(`^${name}: ?(.*)$`, 'm').exec(block)?.[1];
            if (field('data')) events.push({ id: field('id'), type: field('event'), data: JSON.parse(field('data')) });
          }
        } });
        await sleep(200);
        const isExcused = stop.signal.aborted || !edge.alive || edge.child !== child || cut.from < now() && began < cut.to;
        if (status === 200) expect(145, isExcused, `the events of ${path} ended at ${edge.id}, which was sound`);
      }
    }

    // An edge that is cut off cannot reach the object, and may end its streams. So the cut comes last.
    const cut = { from: Infinity, to: Infinity };
    async function faults() {
      for (const name of dice.shuffle(['kill', 'stutter'])) { await seconds(8); await usual[name](); }
      await seconds(8);
      cut.from = now();
      await usual['isolate-region']();
      cut.to = now();
    }

    const listening = springs.flatMap(spring => [listen(spring), listen(spring)]);
    const jobs = [...[...springs, ...springs].map(spring => () => pour(spring)),
      ...clocks.map(path => () => call(`${path}/later`, { id: `t${count++}${chance(0.05) ? '!' : ''}`, millis: Math.round(between(0, 500)) }).then(() => seconds(0.05))),
      async () => {
        await client.request(pick(cluster.edges), 'POST', `/v1/admin/objects/${pick([...springs.map(({ path }) => path), ...clocks])}/move`, { body: { home: pick(REGIONS) } });
        await seconds(1);
      }];
    await during(faults(), jobs.length, i => jobs[i]());

    for (const spring of springs) {
      const howMany = kind => spring.entries.filter(entry => entry.startsWith(kind)).length;
      await until(60, async () => { spring.entries = await all(spring.path); return howMany('ended') >= howMany('started'); });
      spring.last = (await call(`${spring.path}/last`)).body;
      await until(20, () => spring.listeners.every(events => events.length >= spring.last));
    }
    stop.abort();
    await Promise.all(listening);

    const traces = byStart(fs.readFileSync(`${cluster.dir}/steps`, 'utf8').split('\n'));
    let resumed = 0;
    for (const { path, entries, last, bodies, listeners } of springs) {
      const saved = byStart(entries), [events] = listeners, emitted = byStart(events.map(({ data }) => String(data)));
      client.record('spring', { path, entries, last, bodies, listeners });
      for (const heard of listeners) {
        expect(145, heard.length === last && heard.every(({ id, type, data }, i) => Number(id) === i + 1 && type !== 'reset' && data === events[i].data), `a listener of ${path} has ${heard.length} of ${last} events, a gap, or other ones`);
      }
      expect(145, events.map(({ data }) => data).filter(data => !String(data).startsWith('step')).join() === entries.join(), `the events of ${path} are not those that it has saved`);
      for (const { id, text } of bodies) expect(144, saved(`started ${id}`).length === 1 && (saved(`ended ${id}`)[0]?.[0] ?? '').startsWith(text), `${id} of ${path} streamed ${text}, and ended as ${show(saved(`ended ${id}`))}`);
      for (const id of entries.filter(entry => entry.startsWith('started')).map(entry => entry.split(' ')[1])) {
        const outcomes = saved(`ended ${id}`), values = outcomes[0]?.[0].split(';').slice(0, -1) ?? [];
        expect(146, outcomes.length === 1 && values.length === 6, `${id} of ${path} has the outcomes ${show(outcomes)}`);
        values.forEach((value, i) => {
          const step = `${id}/${i}`, returns = traces(`returned ${step}`), savedIn = Math.min(...returns.map(([, epoch]) => Number(epoch))), drawn = emitted(`step ${step}`).flat();
          resumed += returns.length > 1;
          expect(146, returns.length && returns.every(([returned]) => returned === value), `step ${step} returned ${show(returns)}, and the outcome has ${value}`);
          expect(146, traces(`began ${step}`).every(([, epoch]) => Number(epoch) <= savedIn), `step ${step} was saved by epoch ${savedIn}, and began as ${show(traces(`began ${step}`))}`);
          expect(146, drawn.length && drawn.indexOf(value) === drawn.length - 1, `step ${step} was saved as ${value}, and emitted ${drawn}`);
        });
      }
    }
    const bodies = springs.flatMap(spring => spring.bodies), broken = bodies.filter(({ isWhole }) => !isWhole).length;
    expect(144, broken && broken < bodies.length, `${broken} of ${bodies.length} bodies were broken off, so one of the two cases has not been seen`);
    expect(146, resumed, 'no step has returned in a second run');
    say(`${broken} of ${bodies.length} bodies were broken off, and ${resumed} steps returned in a later run`);

    for (const path of clocks) {
      const entries = await all(path), waiting = new Set(), fired = entries.filter(entry => entry.startsWith('fired')).length;
      client.record('timers', { path, entries });
      for (const [kind, id, late] of entries.map(entry => entry.split(' '))) {
        if (kind === 'set') waiting.add(id);
        else expect(143, waiting.delete(id) && Number(late) >= 0, `timer ${id} of ${path} ran ${late} ms after its time, twice, or without a saved turn`);
      }
      expect(143, fired, `no timer of ${path} has run`);
      say(`${fired} timers of ${path} ran, and ${waiting.size} ended with their instances`);
    }
  },
});
