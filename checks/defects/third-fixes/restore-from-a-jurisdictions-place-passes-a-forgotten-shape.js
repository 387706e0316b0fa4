// Happens: a deploy forgets a cell's shape. `restore PLACE --at TIME --object` with the jurisdiction's own place as PLACE brings a value of that shape back, says nothing of shapes, and exits with 0. The object can then neither be read nor written.
// Should: it is refused, or the command says that it cannot check (docs/backup.md). With --control the command gets the main place, and the other by --place-of.
const { check, defect, control, tmp, sleep, write, read, must, show, ARCHIVE, FLAGS, tenure, mustRun, moment, at, jar, start } = require('./kit');

check(async () => {
  const own = `${tmp}/eu`, { a } = await start({ flags: [...FLAGS, `--archive=${ARCHIVE}`, `--archive-of=eu=${own}`, '--accept-unsigned-deploys'] });
  await mustRun('deploy', await jar('Fund.java'), at(a));
  await mustRun('jurisdiction', 'add', 'eu', '--regions=a,b,c', '--prefix=eu/', at(a));
  await must(write(a, 'fund/eu%2Fann/put', { amount: 5 }));
  await sleep(5000);
  const time = await moment();
  await must(write(a, 'fund/eu%2Fann/close'));
  await mustRun('deploy', await jar('Fund.java', text => text.replace('euros', 'cents')), '--forget=fund.money', at(a));
  await must(write(a, 'fund/eu%2Fann/put', { amount: 600 }));
  const { status, output, lastLine } = await tenure('restore', ...control ? [ARCHIVE, `--place-of=eu=${own}`] : [own], `--at=${time}`, '--object=fund/eu/ann', at(a));
  const after = await read(a, 'fund/eu%2Fann/get');
  if (status === 0 && !/shape/.test(output)) defect(`the restore has exited with 0 and no warning, and a read answers ${show(after)}`);
  return `the object has ${show(after)}: ${lastLine.slice(0, 90)}`;
});
