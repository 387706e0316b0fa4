// Leaves marked text in every part of some objects of types/Dossier.java. A mark reads MARK-place., so a search says where it was kept.
const { sleep, until } = require('./check');
const { write, must, newKey, show } = require('./client');
const { npm, editor } = require('./yjs');

const marksOf = mark => new RegExp(`${mark}-[a-z]+\\.`, 'g');
const urlName = name => encodeURIComponent(name);
const callOf = (name, method) => `dossier/${urlName(name)}/${method}`;

async function socket(node, path) {
  const ws = new (npm('ws'))(`ws://127.0.0.1:${node.http}${path}`), opened = { ws, frames: [] };
  ws.on('message', data => opened.frames.push(String(data))).on('close', code => opened.closed = code).on('error', () => {});
  await until(30, () => ws.readyState !== ws.CONNECTING, 'a socket');
  return opened;
}

/** Gives the objects, a function that repeats every keyed call and lists the answers that differ, and the open raw socket and editor. */
async function fillDossiers(node, prefix, mark) {
  const [ann, bob] = [`${prefix}ann`, `${prefix}bob`], calls = [];
  const call = async (name, method, args, key = newKey()) => {
    const answer = await write(node, callOf(name, method), args, { key });
    if (![200, 409, 500].includes(answer.status) || (answer.status === 500 && method !== 'fail')) throw new Error(`${method} got ${answer.text}`);
    calls.push({ name, method, args, key, answer });
  };
  await call(ann, 'fill', { mark });
  await call(ann, 'note', { text: `${mark}-opaquekey.` }, 'order-1');
  await call(ann, 'note', { text: `${mark}-hexkey.` }, '0123456789abcdef0123456789abcdef');
  await call(ann, 'note', { text: `${mark}-keyfromtomorrow.` }, newKey(Date.now() + 86400000));
  await call(ann, 'note', { text: `${mark}-fastkey.` }, newKey(Date.now() + 4000));
  await call(ann, 'reject', { text: `${mark}-rejection.` });
  await call(ann, 'fail', { text: `${mark}-failure.` });
  await call(ann, 'call', { other: bob, text: `${mark}-call.` });
  await call(ann, 'callAlone', { other: bob, text: `${mark}-independent.` });
  await call(ann, 'remind', { other: bob, text: `${mark}-callofalarm.` });
  await call(ann, 'send', { other: bob, method: 'note', text: `${mark}-message.` });
  await call(ann, 'send', { other: bob, method: 'reject', text: `${mark}-deadletter.` });
  await call(ann, 'runErrand', { mark, fails: false });
  await call(ann, 'runErrand', { mark, fails: true });

  const banned = await socket(node, `/v1/objects/dossier/${urlName(ann)}`);
  banned.ws.send(JSON.stringify({ t: 'call', id: 1, method: 'throwOut', args: { text: `${mark}-closereason.` }, key: newKey() }));
  await until(20, () => banned.closed, 'the socket to be closed');
  const raw = await socket(node, `/v1/raw/dossier/${urlName(ann)}?who=${mark}-query.`);
  raw.ws.send(mark);
  await until(20, () => raw.frames.length, "the raw socket's answer");
  const yjs = await editor(node, urlName(`${prefix}doc`));
  yjs.text.insert(0, `${mark}-yjs.`);
  await sleep(3000);

  const repeat = async edge => {
    const wrong = [];
    for (const { name, method, args, key, answer } of calls) {
      const again = await write(edge, callOf(name, method), args, { key });
      if (show(again) !== show(answer)) wrong.push(`${method} under ${key} got ${show(answer)}, and then ${show(again)}`);
    }
    return wrong;
  };
  return { ann, bob, objects: [`dossier/${ann}`, `dossier/${bob}`, `yjs/${prefix}doc`], repeat, raw, yjs };
}

module.exports = { fillDossiers, marksOf, callOf, socket, urlName };
