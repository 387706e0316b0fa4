// Happens: the build accepts unions in which the same JSON is a string or a Uint8Array, if the variants are recursive or one has Json. The text "todo" is then saved as three bytes.
// Should: docs/typescript.md: "the build refuses a union in which the same JSON could be a string". (With --control the text is no base64.) This needs the package registry once.
const { check, defect, control, Cluster, THREE_NODES, project, tryBuild, write, read, must, QUICK } = require('./lib');

check(async () => {
  const { zip, refusal } = await tryBuild(project('imports.ts'));
  if (refusal?.includes('cannot tell')) return 'the build refused a union';
  if (!zip) throw new Error(refusal);
  const { a } = await Cluster.start(THREE_NODES, { apps: [zip], flags: QUICK });
  const content = control ? 'to do' : 'todo', wrongs = [];
  for (const [method, args] of Object.entries({ putTree: { tree: { content, children: [] } }, putItem: { item: { content } } })) {
    await must(write(a, `archive/x/${method}`, args));
    const saved = await must(read(a, 'archive/x/saved'));
    if (saved !== content) wrongs.push(`${method} saved "${content}" as ${saved}`);
  }
  if (wrongs.length) defect(wrongs.join('; '));
  return 'the text was saved';
});
