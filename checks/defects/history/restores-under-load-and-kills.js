// Happens: the feed shows parts of a large value that is being restored. A type is also set back under writes while a node dies, that is undone, and Yjs rooms are set back twice and copied.
// Should: each object gets its past state whole, the printed moments lose no write, and a copy that follows the feed ends up right.
const { check, defect, say, sleep, until, together, THREE_NODES, Cluster, jar, write, read, must } = require('../lib');
const { ARCHIVE, FLAGS, mustRun, moment, Copy, exportOf, exportAtRest, at } = require('../lib/history');
const { editor, npm } = require('../lib/yjs');

const TILLS = 100;

check(async () => {
  const cluster = await Cluster.start(THREE_NODES, { flags: [...FLAGS, `--archive=${ARCHIVE}`], apps: [await jar('Till.java')] }), { a, b, c, nodes } = cluster, wrong = [];
  const restore = (time, ...flags) => mustRun('restore', ARCHIVE, `--at=${time}`, ...flags, at(a));
  const noteAll = async (count = TILLS) => together(10, async first => { for (let i = first; i < count; i += 10) await must(write(nodes[i % 3], `till/${i}/note`)); });
  const countOf = async i => (await must(read(a, `till/${i}/state`))).count;
  for (let i = 0; i < 3; i++) await noteAll();
  for (let i = 0; i < 12; i++) await must(write(a, 'board/large/put', { id: `s${i}`, shape: require('crypto').randomBytes(450_000).toString('hex').slice(0, i % 2 ? 900_000 : 60_000) }));
  const good = await moment(), then = await exportOf(ARCHIVE, `--at=${good}`);
  await noteAll(TILLS + 10);
  await must(write(a, 'till/9/close'));
  await must(write(a, 'board/large/delete', { id: 's1' }));

  // A writer's answers fall back to 4 when its object's turn has come.
  let isLoaded = true;
  const answers = [[], [], [], []], load = together(4, async i => { for (; isLoaded; await sleep(20)) answers[i].push(await must(write(b, `till/${90 + i}/note`, {}, { seconds: 60 }))); });
  const killing = until(60, async () => await countOf(0) === 3).then(() => c.kill()).then(() => c.start().ready());
  const { output } = await restore(good, '--type=till');
  isLoaded = false;
  await Promise.all([load, killing]);
  for (let i = 0; i < TILLS + 10; i++) {
    const expected = answers[i - 90]?.at(-1) ?? (i < TILLS ? 3 : 0);
    if (await countOf(i) !== expected) wrong.push(`till ${i} has ${await countOf(i)} notes, and not ${expected}`);
  }
  const common = /restore --at (\S+)/.exec(output)?.[1];
  if (!common) defect(`no moment undoes it: ${output}`);
  for (const [i, seen] of answers.entries()) {
    const time = new RegExp(`(\\S+) till/${90 + i}\\b`).exec(output)?.[1] ?? common, replaced = seen.find((n, k) => seen[k + 1] <= n);
    const found = (await exportOf(ARCHIVE, `--at=${time}`, '--type=till')).get(`till/${90 + i}`, 'count');
    if (found !== replaced) wrong.push(`the restore replaced ${replaced} notes of till ${90 + i}, and its undoing has ${found}`);
  }
  await restore(common, '--type=till');
  for (const [i, expected] of [[0, 4], [9, 0], [50, 4], [TILLS, 1]]) if (await countOf(i) !== expected) wrong.push(`undone, till ${i} has ${await countOf(i)} notes`);
  await restore(good, '--object=board/large');

  const shows = async (room, text) => {
    const [one, other] = [await editor(a, room), await editor(b, room)], codes = [];
    one.provider.on('connection-close', event => event?.code >= 4000 && codes.push(event.code));
    if (String(one.text) !== text) wrong.push(`${room} shows '${one.text}', and not '${text}'`);
    for (const letter of 'xy') {
      one.provider.disconnect();
      one.text.insert(one.text.length, letter);
      await sleep(300);
      one.provider.connect();
      if (!await until(15, () => String(other.text) === String(one.text))) wrong.push(`an offline edit of ${room} is not saved (${codes})`);
    }
    // As a local cache does, which holds the whole document.
    const cached = await editor(a, room);
    npm('yjs').applyUpdate(cached.doc, npm('yjs').encodeStateAsUpdate(one.doc));
    cached.text.insert(cached.text.length, 'z');
    if (!await until(15, () => String(other.text).endsWith('z'))) wrong.push(`an edit of ${room} from a cache is not saved`);
    for (const it of [one, other, cached]) it.provider.destroy();
    say(`${room} shows ${other.text}`);
    return moment();
  };
  const first = await shows('room', '');
  await shows('room', 'xyz');
  await restore(first, '--object=yjs/room');
  const second = await shows('room', 'xyz');
  await restore(first, '--object=yjs/room');
  await shows('room', 'xyz');
  await restore(second, '--object=yjs/room');
  await shows('room', 'xyzxyz');
  await restore(second, '--object=yjs/room', '--as=yjs/copy');
  await shows('copy', 'xyzxyz');

  const fromStart = new Copy(), now = await exportAtRest(fromStart, b);
  wrong.push(...fromStart.differences(now));
  for (const room of ['room', 'copy']) {
    const { text } = await editor(b, room);
    if (String(text) !== 'xyzxyzxyz') wrong.push(`at rest, ${room} shows '${text}'`);
  }
  if (now.textOf('board/large') !== then.textOf('board/large')) wrong.push('the large board is not as it was');
  const torn = fromStart.lines.filter(it => it.object === 'board/large').flatMap(it => it.entries ?? []).filter(it => !('value' in it) && !it.deleted);
  if (torn.length) wrong.push(`the feed has ${torn.length} entries of the board with only a part of their value`);
  if (wrong.length) defect(wrong.join('; '));
  return 'every restore and its undoing gave the right state, and so did the feed';
}, 330);
