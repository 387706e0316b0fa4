// Happens: the feed outside does not say that an object has gone into a jurisdiction. Such objects are also set back, copied, exported, followed and imported, with and without its place.
// Should: a command without that place changes and shows nothing inside, and one with it gives the right state.
const fs = require('fs');
const { check, defect, tmp, THREE_NODES, Cluster, request, write, read, must } = require('../lib');
const { ARCHIVE, FLAGS, tenure, mustRun, moment, Copy, exportOf, filesIn, at } = require('../lib/history');
const { search, listed } = require('../lib/search');

check(async () => {
  const flags = [...FLAGS, '--initial-stores=4', `--archive=${ARCHIVE}`, `--archive-of=eu=${tmp}/inside`], INSIDE = `--place-of=eu=${tmp}/inside`, wrong = [];
  const { a, b } = await Cluster.start({ ...THREE_NODES, d: 'host,store' }, { flags, heap: '512m' });
  const names = ['eu/old', 'eu/reborn', 'out'], path = name => `register/${encodeURIComponent(name)}`;
  const setAll = async value => { for (const name of names) await must(write(a, `${path(name)}/set`, { value: name === 'out' ? value : `${value} SECRET.` })); return moment(); };
  const expect = async (what, ...values) => {
    const found = await Promise.all(names.map(async name => String(await must(read(a, `${path(name)}/get`))).split(' ')[0]));
    if (found.join() !== values.join()) wrong.push(`after ${what}, ${names} are ${found}`);
  };
  const restore = (time, ...more) => tenure('restore', ARCHIVE, `--at=${time}`, ...more, at(a));
  const early = await setAll('early');
  await must(request(a, 'DELETE', `/v1/admin/objects/${path('eu/reborn')}`));
  const follower = await exportOf(ARCHIVE);
  await mustRun('jurisdiction', 'add', 'eu', '--regions=b,c,d', '--prefix=eu/', at(a));
  names.push('eu/new');
  const good = await setAll('good');
  await setAll('bad');

  for (const time of [early, good]) for (const name of ['eu/old', 'eu/reborn', 'eu/new']) await restore(time, `--object=register/${name}`);
  await restore(early, '--object=register/eu/old', INSIDE);
  await restore(early, '--type=register', INSIDE);
  await expect('restores that must be refused', 'bad', 'bad', 'bad', 'bad');
  if ((await restore(good, '--object=register/eu/old', '--as=register/spill', INSIDE)).status === 0) wrong.push('a copy crosses the border');
  await restore(good, '--type=register');
  await expect('--type without the place', 'bad', 'bad', 'good', 'bad');
  const { output } = await restore(good, '--type=register', INSIDE);
  await expect('--type with the place', 'good', 'good', 'good', 'good');
  await restore(/restore --at (\S+)/.exec(output)?.[1], '--type=register', INSIDE);
  await expect('undoing that', 'bad', 'bad', 'good', 'bad');
  await tenure('restore', `${tmp}/inside`, `--at=${good}`, '--type=register', at(a));
  await expect("--type from the jurisdiction's place alone", 'good', 'good', 'good', 'good');

  const outside = await exportOf(ARCHIVE), all = await exportOf(ARCHIVE, INSIDE), onlyInside = await exportOf(`${tmp}/inside`, `--at=${good}`);
  if (outside.objects.size !== 1 || all.objects.size !== 4 || onlyInside.objects.size !== 3) wrong.push(`the exports have ${[outside, all, onlyInside].map(it => it.objects.size)} objects`);
  await setAll('last');
  const fromStart = new Copy(), stops = [await fromStart.catchUp(a), await follower.catchUp(a), await onlyInside.catchUp(b, '&jurisdiction=eu')].filter(Boolean);
  wrong.push(...stops.map(it => it.text), ...onlyInside.differences(await exportOf(`${tmp}/inside`)), ...follower.differences(await exportOf(ARCHIVE)));
  if (JSON.stringify(fromStart.lines).includes('SECRET')) wrong.push('the feed outside has text from inside');

  fs.writeFileSync(`${tmp}/lines`, fs.readFileSync(`${all.folder}/objects.jsonl`, 'utf8').replace(/"object":"([^"]+)","home":"."/g, '"object":"$1-again","home":"a"'));
  await mustRun('import', `${tmp}/lines`, at(a));
  const left = search(/SECRET\./g, [a]);
  if (left.size) wrong.push(listed(left));
  if (wrong.length) defect(wrong.join('; '));
  return `each command kept to its side of the border, in an archive of ${filesIn(ARCHIVE).length} files`;
});
