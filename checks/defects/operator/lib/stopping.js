// An orderly stop of one node under a light load of keyed calls and messages, to the objects of types/Invoices.java.
const fs = require('fs'), path = require('path'), { once } = require('events'), { spawn } = require('child_process');
const { defect, say, sleep, tmp, together, until, write, read, must, newKey, Cluster, THREE_NODES, QUICK, command, urlOf } = require('.');

/** Runs the service's stop command, if it has one, and then signals whatever is left of the group. */
async function stopAsSystemdWould(pid) {
  const stop = /^ExecStop=-?(.*)/m.exec(fs.readFileSync('deploy/tenure.service', 'utf8'))?.[1].replaceAll('$$', () => '$');
  if (stop) await once(spawn('sh', ['-c', stop], { env: { ...process.env, MAINPID: pid } }), 'exit');
  try { process.kill(-pid, 'SIGTERM'); } catch (error) { if (error.code !== 'ESRCH') throw error; }
}

/** With `group`, each node leads a process group, and all of that gets the signal. */
async function stopUnderLoad({ apps, way, group }) {
  const tree = `${tmp}/tree`, failed = [], sold = Array(6).fill(0);
  fs.mkdirSync(tree);
  fs.symlinkSync(path.resolve('examples'), `${tree}/examples`);
  fs.writeFileSync(`${tree}/tenure`, `#!/bin/sh\nexec ${group ? 'setsid' : ''} ${path.resolve('tenure')} "$@"\n`, { mode: 0o755 });
  const { a, b, nodes } = await Cluster.start(THREE_NODES, { tree, apps, flags: QUICK });

  let isRunning = true;
  async function call(what, args) {
    for (let turn = 0, key = newKey(); ; turn++) {
      const answer = await write(nodes[turn % 3], what, args, { key, seconds: 2 });
      if (!answer.status || answer.body?.retryable) continue;
      if (answer.status !== 200) failed.push({ what, args, key });
      return answer.status === 200;
    }
  }
  const load = together(12, async i => {
    for (; isRunning; await sleep(i < 6 ? 0 : 10)) {
      if (i >= 6) await call(`printer/direct${i}/print`, { way });
      else {
        for (let n = 0; n < 5; n++) if (await call(`till/t${i}/sell`, { printer: `p${i}`, way })) sold[i]++;
        await read(a, `printer/p${i}/printed`, { seconds: 2 });
        await sleep(way === 'program' ? 1000 : 100);
      }
    }
  });
  await until(60, () => sold.every(count => count >= 50), 'the load to run');
  const exit = once(a.child, 'exit');
  if (group) await stopAsSystemdWould(a.child.pid);
  else process.kill(a.child.pid, 'SIGTERM');
  say(`a got SIGTERM, and has exited with ${(await exit)[0]}`);
  isRunning = false;
  await load;

  let missing;
  await until(30, async () => !(missing = (await together(6, async i => sold[i] - await must(read(b, `printer/p${i}/printed`)))).reduce((x, y) => x + y)));
  for (const { what, args, key } of failed.slice(0, 3)) say(`a later repeat of ${what} gets ${(await write(b, what, args, { key })).text}`);
  say(/printer.print threw.*(\n.*){0,6}/.exec(fs.readFileSync(`${a.data}.log`, 'utf8'))?.[0] ?? 'no exception is in the log of a');
  const letters = command('dead-letters', 'list', '--url', urlOf(b));
  await letters.ended;
  say(letters.output.slice(0, 1000));
  const summary = `${missing} of ${sold.reduce((x, y) => x + y)} confirmed messages were not applied, and ${failed.length} keyed calls got a final error`;
  if (missing || failed.length) defect(summary);
  return summary;
}

module.exports = { stopUnderLoad };
