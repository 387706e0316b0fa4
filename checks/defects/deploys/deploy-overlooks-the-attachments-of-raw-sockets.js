// Happens: a deploy renames a member of a raw socket's attachment, and adds one with @ifAbsent. It exits with 0, the socket stays open, and both read as undefined: a muted guest can speak.
// Should: the cluster records "the shape of all that its code stores", so the deploy is refused, or the turn fails or the socket closes. (With --control the type stays.) This needs the package registry.
const { check, defect, control, say, sleep, until, Cluster, THREE_NODES, DEPLOYABLE, build, deploy } = require('./lib/sources'), { npm } = require('../lib/yjs');

check(async () => {
  const first = await build('lounge.ts');
  const next = await build('lounge.ts', { edit: text => control ? text.replace('you are muted', 'you are muted now') : text.replace(/^ +\/\/2 /gm, '').replace(/(?<!are )\bmuted\b/g, 'isMuted') });
  const { a } = await Cluster.start(THREE_NODES, { apps: [first], ...DEPLOYABLE }), heard = [];
  const socket = new (npm('ws'))(`ws://127.0.0.1:${a.http}/v1/raw/lounge/main?role=listener`).on('message', text => heard.push(`${text}`)).on('close', code => heard.push(`closed with ${code}`));
  await until(30, () => socket.readyState === socket.OPEN, 'the socket');
  const answerTo = text => { heard.length = 0; socket.send(text); return until(30, () => heard[0], 'an answer'); };
  if (await answerTo('hello') !== 'you are muted') throw new Error(`before the deploy: ${heard}`);
  await sleep(3000);
  const { status, output } = await deploy(a, next);
  say(`the deploy exits with ${status}: ${output}`);
  if (status && /would not be certain/.test(output)) return 'the deploy was refused';
  if (status) throw new Error(output);
  if (socket.readyState !== socket.OPEN) return 'the socket was closed';
  const answer = await answerTo('hello');
  if (answer.startsWith('hello')) defect(`after the deploy the muted guest has said "${answer}" to all`);
  return `the answer is "${answer}"`;
});
