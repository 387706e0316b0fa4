// Happens: moment loads a locale by a require() that esbuild does not see, and catches the failure. The build and the host say nothing, and the German 03.04.2027 is saved as the 4th of March. Under Node it is the 3rd of April.
// Should: a package computes what it does under Node, or the build or the turn fails. (With --control the project imports the locale.) This needs the package registry once.
const fs = require('fs'), os = require('os'), { execFileSync } = require('child_process');
const { check, defect, control, Cluster, THREE_NODES, project, tryBuild, write, read, must, QUICK } = require('./lib');

check(async () => {
  const cache = `${os.tmpdir()}/tenure-moment-2.30.1`, folder = project('bookings.ts');
  if (!fs.existsSync(`${cache}/node_modules/moment`)) execFileSync('npm', ['install', '--prefix', cache, '--ignore-scripts', '--no-audit', '--silent', 'moment@2.30.1']);
  fs.cpSync(`${cache}/node_modules`, `${folder}/node_modules`, { recursive: true });
  if (control) fs.appendFileSync(`${folder}/src/index.ts`, '// @ts-ignore\nimport "moment/locale/de.js";\n');
  const { zip, refusal } = await tryBuild(folder);
  if (!zip) throw new Error(refusal);
  const { a } = await Cluster.start(THREE_NODES, { apps: [zip], flags: QUICK });
  const expected = require(`${cache}/node_modules/moment`).utc('03.04.2027', 'L', 'de').format('YYYY-MM-DD');
  if ((await write(a, 'booking/x/book', { day: '03.04.2027' })).status === 500) return 'the turn failed';
  const saved = await must(read(a, 'booking/x/day'));
  if (saved !== expected) defect(`Node computes ${expected}, and the object saved ${saved}`);
  return `the object saved ${saved}, as Node computes`;
});
