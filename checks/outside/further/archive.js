// Promises 101, 150 to 152 and 162. Tapes are written and moved through five faults, and are then set back to moments of that time.
// The run ends with a restore of the whole cluster to one of those moments, which the usual judge holds to the record.
const { now, sleep } = require('../util'), { uuid7 } = require('../client'), { REGIONS } = require('../cluster'), { series } = require('../load');

const MOMENTS = 8;

/** A time of the wall clock, which lies between `from` and `to` of the recorder's clock. */
async function noteMoment() {
  const from = now(), at = new Date(Date.now() + 1).toISOString();
  await sleep(3);
  return { from, at, to: now() };
}

/** Says why a tape that has ended with `all` cannot have had `entries` at that moment, or nothing. */
function misfit({ all, writes }, { from, to }, entries) {
  if (!Array.isArray(entries) || entries.some((id, i) => id !== all[i])) return 'it never had that state';
  const held = new Set(entries), lost = writes.find(({ id, t }) => t < from && !held.has(id)), early = writes.find(({ id, t0 }) => t0 > to && held.has(id));
  return lost ? `it lacks ${lost.id}, which was acknowledged ${from - lost.t} ms before` : early && `it has ${early.id}, which was sent ${early.t0 - to} ms later`;
}

let batch = 0;

module.exports = ({ cluster, client, load, dice, say, usual, expect, call, during, show, seconds }) => ({
  async history() {
    const tapes = series(`tape/past${batch++}`, 12).map(path => ({ path, writes: [] })), noted = [];
    const restore = (at, ...args) => cluster.commandAt(cluster.edges, 'restore', cluster.archive, '--at', at, ...args);
    const named = list => list.flatMap(({ path }) => ['--object', path]), read = async ({ path }) => (await call(`${path}/all`)).body;
    let count = 0;

    async function append(tape) {
      const write = { id: `h${count++}`, key: uuid7(), t0: now() }, { status, body } = await call(`${tape.path}/append`, { id: write.id }, write);
      tape.writes.push({ ...write, number: body, t: status === 200 ? now() : Infinity });
    }

    async function faults() {
      for (const name of dice.shuffle(['kill', 'stutter', 'isolate-region', 'old-disk', 'all-killed'])) { await seconds(8); await usual[name](); }
    }

    await Promise.all(tapes.map(append));
    const jobs = [...[...tapes, ...tapes].map(tape => () => append(tape).then(() => seconds(0.05))),
      async () => { await seconds(0.5); noted.push(await noteMoment()); },
      async () => {
        await client.request(load.dice.pick(cluster.edges), 'POST', `/v1/admin/objects/${load.dice.pick(tapes).path}/move`, { body: { home: load.dice.pick(REGIONS) } });
        await seconds(1);
      }];
    await during(faults(), jobs.length, i => jobs[i]());
    for (const tape of tapes) tape.all = await read(tape);
    const end = await noteMoment(), moments = dice.shuffle(noted).slice(0, MOMENTS);
    for (const tape of tapes) {
      client.record('tape', tape);
      expect(150, !misfit(tape, end, tape.all), `${tape.path} is wrong before any restore: ${misfit(tape, end, tape.all)}`);
    }

    /** Sets all tapes back, and gives the moment that undoes that. A command that meets a crash may have to be run again. */
    async function setBack(moment, crash) {
      const run = () => restore(moment.at, ...named(tapes));
      let [result] = await Promise.all([run(), crash?.()]);
      if (crash && result.code) result = await run();
      expect(150, result.code === 0, `the restore to ${moment.at} failed: ${result.output}`);
      if (result.code) return;
      const states = await Promise.all(tapes.map(read));
      client.record('moment', { ...moment, lengths: states.map(state => state?.length) });
      tapes.forEach((tape, i) => expect(150, !misfit(tape, moment, states[i]), `${tape.path} at ${moment.at}: ${misfit(tape, moment, states[i])}`));
      say(`at ${moment.at} the tapes had ${states.flat().length} of ${count} entries`);
      await Promise.all(tapes.map(async (tape, i) => {
        const write = tape.writes.findLast(({ t }) => t < Infinity), again = await call(`${tape.path}/append`, { id: write.id }, write);
        expect(101, again.body === write.number && (await read(tape)).length === states[i].length, `${tape.path} answered a repeat of ${write.id} with ${show(again.body)}, or applied it again`);
      }));
      return /--at[ =](\d\S+Z)/.exec(result.output)?.[1];
    }

    const undo = await setBack(moments[0]);
    expect(151, undo, 'the restore has printed no moment that undoes it');
    if (undo) await setBack({ ...end, at: undo });
    for (const [i, moment] of moments.slice(1).entries()) await setBack(moment, i ? undefined : () => seconds(3).then(usual.kill));

    const [erased, kept] = tapes, before = await read(kept);
    const tooEarly = await restore('2020-01-01T00:00:00Z', ...named([kept]));
    expect(152, tooEarly.code && show(await read(kept)) === show(before), `a time before the history was accepted: ${tooEarly.output}`);

    const [erasure] = await Promise.all([cluster.commandAt([cluster.edges[0]], 'erase', erased.path), seconds(3).then(usual.stutter)]);
    expect(162, erasure.code === 0, `the erasure failed: ${erasure.output}`);
    const revival = await restore(moments[0].at, ...named([erased])), write = erased.writes.at(-1), repeat = await call(`${erased.path}/append`, { id: write.id }, write);
    expect(162, repeat.body?.code === 'key_expired', `after the erasure, a repeat got ${show(repeat.body)}`);
    expect(162, show(await read(erased)) === '[]', `${erased.path} has come back: ${revival.output}`);

    const whole = moments[0];
    client.record('mark', { what: 'backup begins', t: whole.from });
    client.record('mark', { what: 'backup ends', t: whole.to, code: 0, at: whole.at });
    cluster.backup = [cluster.archive, '--at', whole.at, '--of-cluster', cluster.id];
    cluster.afterRestore = async () => {
      expect(162, show(await read(erased)) === '[]', `${erased.path} has come back in a cluster that was restored from the archive`);
      for (const tape of tapes.slice(1)) {
        const why = misfit(tape, whole, await read(tape));
        expect(150, !why, `${tape.path} in the restored cluster: ${why}`);
      }
    };
  },
});
