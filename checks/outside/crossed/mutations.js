// The ways in which mutate.js spoils a crossed record. The last member of each is a part of the breach that it must cause.
const { typeOf } = require('./types');
const { releaseOf, stagesOf } = require('./versions');

const middle = list => list[list.length >> 1];
const allItems = ({ histories }) => [...histories.values()].filter(({ name }) => !name.includes('gone')).flatMap(({ items }) => items);
const releaseReads = ({ reads }, world) => reads.filter(read => read.read === 'running' && read.status === 200 && read.world === world);
const inspection = ({ of }, world) => middle(of('http').filter(line => line.admin === 'sql' && line.world === world && line.body?.rows?.[0][0])).body.rows[0];

/** Rewrites one entry of a final history, as if that release had written it. */
function setRelease({ reads }, item, release) {
  for (const { body, from } of reads.filter(read => read.read === 'history' && read.status === 200 && read.world === 'first' && read.name === item.name)) {
    if (body.entries[item.v - 1 - from]) body.entries[item.v - 1 - from] = item.entry.replace(/\d+$/, release);
  }
}

/** Gives the release before the item's, if that was still allowed when the item's operation began, and the item's was no rollout. */
function releaseStillAllowed(record, item) {
  const stages = stagesOf(record);
  const { t } = record.ops.get(item.id);
  const i = stages.findIndex(stage => stage.release === releaseOf(item) && stage.until > t);
  const isRollout = record.of('deploy').some(({ release, percent }) => release === releaseOf(item) && percent < 100);
  return !isRollout && stages[i - 1]?.until > t ? stages[i - 1].release : undefined;
}

function dropLeg({ leg, rewrite }, type) {
  const { op, to, path } = leg(({ how, line, to }) => how === 'pay' && line && typeOf(to) === type);
  rewrite((_, name) => name === to, entries => entries.splice(entries.findIndex(entry => entry.startsWith(`leg ${op.id} ${path},`)), 1));
}

module.exports = [
  [33, 'a transfer loses its leg in SQL', record => dropLeg(record, 'java-sql'), 'was applied 0 times'],
  [33, 'a transfer loses its leg in TypeScript', record => dropLeg(record, 'script-cells'), 'was applied 0 times'],
  [1, 'a TypeScript turn runs on an old copy', ({ of }) => {
    middle(of('turn').filter(({ name, v }) => name.startsWith('probe') && typeOf(name) === 'script-sql' && v > 100)).v = 1;
  }, 'had been seen'],
  [1, 'an early run happens on a former owner', ({ of, histories }) => {
    const followsAnother = ({ name, v, pid }) => v > 100 && !histories.get(name).items[v - 50].instance.startsWith(`${pid}.`);
    middle(of('turn').filter(turn => turn.name.startsWith('probe') && typeOf(turn.name) === 'script-cells' && followsAnother(turn))).v -= 100;
  }, 'had been seen'],
  [79, 'a home does not follow', ({ mark }) => { mark('followed').free[0] = mark('followed').home; }, 'was called from'],
  [80, 'a home that was asked for follows', ({ mark }) => { mark('followed').asked[0] = mark('followed').far; }, 'was to stay'],
  [81, 'no share ever moves', ({ remove }) => remove(line => line.admin === 'transfer' && line.status === 200), 'no request'],
  [82, 'a new shard stays empty', ({ mark }) => { for (const shard of mark('grown').after) shard.percent = 0; }, 'had joined'],
  [83, 'no shard retires', ({ mark }) => { mark('shrunk').after = mark('grown').after; }, 'was drained'],
  [83, 'a drain fails', ({ mark }) => { mark('shrunk').drain.code = 1; }, 'could not be drained'],
  [86, 'a database lacks a row', record => { inspection(record, 'first')[0]--; }, 'the first database'],
  [86, 'a restored database is damaged', record => { inspection(record, 'restored')[2] = 'Page 7 is never used'; }, 'the restored database'],
  [88, 'a migration runs twice', record => { inspection(record, 'first')[1] += ',1'; }, 'the migrations'],
  [88, 'code runs without its migrations', ({ of }) => {
    of('http').find(line => line.admin === 'sql' && line.status === 200 && line.name.startsWith('probe')).body.rows[0][1] = '1';
  }, 'the migrations'],
  [90, 'a read after a deploy runs old code', record => { releaseReads(record, 'first').at(-1).body.release = 1; }, 'not deployed then'],
  [90, 'a refused release writes', record => {
    setRelease(record, middle(allItems(record)), record.of('deploy').find(line => line.mustBeRefused).release);
  }, 'not deployed then'],
  [90, 'a deploy fails a call', ({ of, ops }) => {
    Object.assign(of('http').find(({ op, t0 }) => ops.get(op)?.probe && t0 > of('deploy')[0].t), { status: 503, body: { retryable: true } });
  }, 'before any fault'],
  [90, 'a deploy never succeeds', ({ of }) => { Object.assign(of('deploy').find(line => line.code === 0), { code: 1, isLastAttempt: true }); }, 'every attempt'],
  [91, 'an object goes back during a deploy', record => {
    const followsItsRelease = item => item.v > 1 && releaseOf(record.histories.get(item.name).items[item.v - 2]) === releaseOf(item);
    const item = middle(allItems(record).filter(it => it.kind === 'put' && record.ops.get(it.id).acked && followsItsRelease(it) && releaseStillAllowed(record, it)));
    setRelease(record, item, releaseStillAllowed(record, item));
  }, 'after its object had run'],
  [91, 'new code calls old code', record => {
    const call = middle(allItems(record).filter(it => it.kind === 'call' && record.ops.get(it.id).acked && releaseStillAllowed(record, it)));
    setRelease(record, record.histories.applied('called', call.id)[0], releaseStillAllowed(record, call));
  }, 'for a caller'],
  [92, 'a rollout reaches too many names', ({ of }) => { for (const line of of('deploy')) if (line.percent < 100) line.percent = 1; }, 'and not 1%'],
  [92, 'a name wavers in a rollout', record => {
    const deploys = record.of('deploy');
    const isInRollout = ({ t0, t }) => deploys.some((line, i) => line.code === 0 && line.percent < 100 && line.t < t0 && t + 1000 < deploys[i + 1]?.t);
    releaseReads(record, 'first').find(read => /^plain-\d$/.test(read.name) && isInRollout(read)).body.release = 0;
  }, 'two releases'],
  [92, 'a deploy without stored types passes', ({ of }) => { of('deploy').find(line => line.mustBeRefused && line.code).code = 0; }, 'lacks stored types'],
  [92, 'a restored cluster runs its --app', record => { releaseReads(record, 'restored')[0].body.release = 1; }, 'after the restore'],
  [100, 'a Node process outlives its host', ({ mark }) => { mark('host ended').orphans.push('1'); }, 'outlived'],
];
