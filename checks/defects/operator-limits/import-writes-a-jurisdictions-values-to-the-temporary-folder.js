// Happens: `import` of a jurisdiction's large object writes its values, as plain text, into the temporary folder of the operator's machine.
// Should: that machine stores none of them (docs/jurisdictions.md, "Passes through"), as with `restore` and `export`. With --control the object is small.
const fs = require('fs');
const { check, defect, control, sleep, tmp, THREE_NODES, Cluster, jar } = require('../lib');
const { FLAGS, mustRun, at } = require('../lib/history');
const { search } = require('../lib/search');

check(async () => {
  fs.writeFileSync(`${tmp}/Diary.java`, `import io.tenure.api.*; public final class Diary extends DurableObject {
    private final DurableMap<String> pages = map("pages", String.class);
    @ReadOnly public String page(String day) { return pages.get(day); } }`);
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar(`${tmp}/Diary.java`)], flags: FLAGS, heap: '512m' });
  await mustRun('jurisdiction', 'add', 'eu', '--regions=a,b,c', '--prefix=eu/', at(a));
  const entries = Array.from({ length: control ? 2 : 500 }, (_, day) => ({ map: 'pages', key: `${day}`, value: 'my-private-words '.repeat(3000) }));
  fs.writeFileSync(`${tmp}/lines.jsonl`, `${JSON.stringify({ object: 'diary/eu/ann', entries })}\n`);
  fs.mkdirSync(`${tmp}/temporary`);
  process.env.JDK_JAVA_OPTIONS = `-Djava.io.tmpdir=${tmp}/temporary`;
  const found = new Map();
  let isRunning = true;
  const importing = mustRun('import', `${tmp}/lines.jsonl`, at(a)).finally(() => isRunning = false);
  for (; isRunning && !found.size; await sleep(20)) search(/my-private-words/, [`${tmp}/temporary`], found);
  await importing;
  if (found.size) defect(`its values were in ${[...found.values()][0].replace(`${tmp}/`, '')}`);
  return 'none of its values was seen there';
});
