// Happens: in a Yjs room with @keepsInstance() that holds its Y.Text in a field, a change that onEdit has refused stays in that text. Reads return it, a method saves it, and onEdit refuses every other editor's sound change because of it.
// Should: nobody gets a change that onEdit has refused, and other editors go on. This needs the package registry.
const { check, defect, control, say, until, Cluster, THREE_NODES, write, read, must, build, editor, SMALL } = require('./lib');

check(async () => {
  const edit = text => control ? text.replaceAll('@keepsInstance()', '') : text;
  const { a, b, c } = await Cluster.start(THREE_NODES, { apps: [await build('kept-notes.ts', { edit })], ...SMALL });
  const [ann, bob, eve] = await Promise.all([a, b, c].map(node => editor(node, 'polite-note', 'x')));
  ann.text.insert(0, 'hello');
  await until(20, () => `${bob.text}${eve.text}` === 'hellohello', 'the others to get an edit');
  eve.text.insert(5, ' rude');
  await until(20, () => eve.closes.length, 'the change to be refused');
  eve.provider.destroy();
  say(`the rude editor was closed with ${eve.closes[0]}`);
  const seen = await must(read(a, 'polite-note/x/text')), published = await must(write(a, 'polite-note/x/publish'));
  ann.text.insert(5, ' world');
  const hasArrived = await until(8, () => `${bob.text}` === 'hello world');
  say(`a read gives "${seen}", publish has saved "${published}", and a sound edit ${hasArrived ? 'has arrived' : `is refused with ${ann.closes}`}`);
  if (`${seen}${published}`.includes('rude') || !hasArrived) defect(`after the refusal a read gives "${seen}", "${published}" is saved, and another editor's sound change ${hasArrived ? 'arrives' : `is refused with ${ann.closes[0]}`}`);
  return 'nobody got the refused change, and the others went on';
});
