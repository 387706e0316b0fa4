// Happens: a comment in a file of secrets is indented with a no-break space, as text pasted from a web page can be. It is then a secret, and signs tokens. (One behind a byte order mark, also tried here, does not.)
// Should: a comment is no secret, or its file counts as malformed. (With --control the files have no such marks.)
const fs = require('fs'), crypto = require('crypto');
const { check, defect, control, tmp, say, sleep, Cluster, THREE_NODES, request, must } = require('./lib');

const hex = () => crypto.randomBytes(32).toString('hex'), part = value => Buffer.from(JSON.stringify(value)).toString('base64url');
function signedWith(secret) {
  const text = `${part({ alg: 'HS256' })}.${part({ sub: 'ann', scope: 'write:*/*', exp: Math.floor(Date.now() / 1000) + 300 })}`;
  return { headers: { authorization: `Bearer ${text}.${crypto.createHmac('sha256', secret).update(text).digest('base64url')}` } };
}

check(async () => {
  const file = `${tmp}/secrets`, secret = hex(), [mark, space] = control ? ['', ' '] : ['\ufeff', '\u00a0'];
  const comments = [`${mark}# The signing secret, replaced every quarter`, `${space}# Ask the platform team before you change this`];
  fs.writeFileSync(file, `${comments[0]}\n${secret}\n`);
  const { a } = await Cluster.start(THREE_NODES, { flags: ['--warm-up=false', '--jwt-secret-file', file] });
  fs.appendFileSync(file, `${comments[0]}\n${hex()}\n${comments[1]}\n`);
  await sleep(5000);
  const get = key => request(a, 'GET', '/v1/objects/counter/c/get', signedWith(key));
  await must(get(secret));
  const statuses = (await Promise.all(comments.map(get))).map(it => it.status);
  say(`tokens that are signed with the comments get ${statuses}`);
  return statuses.includes(200) ? defect('the text of a comment signs tokens') : 'no comment signs tokens';
});
