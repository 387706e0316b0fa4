// Promises 1, 22, 23, 37 and 38: calls that the usual load does not make.
const { sleep } = require('../util');

let count = 0;

module.exports = ({ cluster, dice, load, expect, attempt, call, during, show, usual }) => {
  const add = (name, options) => call(`sundry/${name}/add`, { by: 1, text: '' }, options), total = async name => (await call(`sundry/${name}/look?millis=0`)).body?.total;

  return {
    /** Slow reads of a name that was never written meet its first writes, at different edges, while a node dies. */
    'first-writes': () => during(usual.kill(), 6, async () => {
      const name = `first-${count++}`, later = (ms, job) => sleep(load.dice.between(0, ms)).then(job);
      const answers = await Promise.all([0, 1, 2].flatMap(() => [later(100, () => call(`sundry/${name}/look?millis=300`)), later(600, () => add(name))]));
      const turns = answers.filter(({ status }) => status === 200).map(({ body }) => body).sort((x, y) => x.from - y.from);
      expect(6, turns.length === 6, `${name} got ${show(answers.filter(({ status }) => status !== 200))}`);
      // Identical reads may share one turn.
      turns.slice(1).forEach((turn, i) => expect(1, turn.from >= turns[i].to || show(turn) === show(turns[i]), `two answered turns of ${name} overlap: ${show([turns[i], turn])}`));
      expect(7, await total(name) === 3, `${name} does not have its three writes`);
    }),

    async 'wrong-arguments'() {
      const name = `strict-${count++}`, good = { by: 1, text: '' };
      const cases = [...[{ by: '1' }, { by: 1.5 }, { by: true }, { by: null }, { by: [1] }, { by: 1e19 }, { by: undefined }, { text: 5 }, { text: null }, { more: 1 }]
        .map(change => [400, name, { ...good, ...change }]), [400, 'x'.repeat(257), good], [400, name, good, { key: 'k'.repeat(129) }], [413, name, { by: 1, text: 'x'.repeat(1 << 20) }]];
      for (const [status, target, args, options] of cases) {
        const answer = await call(`sundry/${target}/add`, args, options);
        expect(23, answer.status === status && answer.body.applied === 'no', `${show(args)} got ${show(answer)}, not ${status}`);
      }
      expect(23, await total(name) === 0, 'a call with wrong arguments ran');
    },

    /** Chains come back to their start, and separate requests cross, which must both succeed. */
    async cycles() {
      for (let round = 0; round < 10; round++) {
        const [x, y, z] = [0, 1, 2].map(() => `link-${count++}`), chain = (name, ...names) => call(`sundry/${name}/chain`, { names });
        const answer = await chain(x, y, z, x), crossed = await Promise.all([chain(x, y), chain(y, x)]);
        expect(37, answer.body === 'cycle', `a cycle of three got ${show(answer)}`);
        expect(37, crossed.every(({ body }) => body === 'end'), `crossed calls got ${show(crossed)}`);
      }
    },

    /** The usual judge sees whether other objects are held up, or a node ends. */
    async 'runaway-code'() {
      await Promise.all(['loop', 'block', 'exit', 'recurse', 'hoard'].map(async how => {
        const name = `runaway-${count++}`, key = `before-${name}`, first = await add(name, { key });
        const answer = await call(`sundry/${name}/runAway`, { how }), repeat = await add(name, { key }), after = await call(`sundry/${name}/look?millis=0`);
        expect(38, answer.body?.code === 'object_failed', `code that would ${how} got ${show(answer)}`);
        expect(38, show(repeat.body) === show(first.body), `after ${how}, a repeat got ${show(repeat)}`);
        expect(38, after.body?.total === 1 || /quarantine/i.test(after.body?.detail), `after ${how}, a read got ${show(after)}`);
      }));
    },

    /** Needs `--secure`. Identical reads of three callers reach one edge together. */
    async 'crowd-of-callers'() {
      const edge = dice.pick(cluster.edges), callers = ['ann', 'bob', 'cy'].map(sub => ({ sub, token: cluster.token({ sub }) }));
      await add('crowd');
      for (let round = 0; round < 30; round++) {
        await Promise.all(Array.from({ length: 30 }, async (_, i) => {
          const { sub, token } = callers[i % 3], { status, body } = await attempt(edge, 'sundry/crowd/subject', undefined, { token });
          if (status === 200) expect(22, body === sub, `${sub} got the answer for ${body}`);
        }));
      }
    },
  };
};
