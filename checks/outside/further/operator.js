// Promises 43, 48 and 49: an operator's commands and mistakes, and damaged files.
const fs = require('fs'), { spawn } = require('child_process'), { until } = require('../util');

const filesIn = folder => fs.readdirSync(folder, { recursive: true }).map(name => `${folder}/${name}`).filter(path => fs.statSync(path).isFile() && fs.statSync(path).size).sort();

function flipBit(path) {
  const bytes = fs.readFileSync(path);
  bytes[bytes.length >> 1] ^= 16;
  fs.writeFileSync(path, bytes);
}

module.exports = ({ cluster, dice, say, spares, expect, operate, seconds, kill, start }) => ({
  async status() {
    const [x, y, survivor] = dice.shuffle(cluster.nodes);
    const exitsWith = async (expected, when) => {
      const { code, output } = await operate(survivor, 'status');
      expect(49, code === expected, `status exited with ${code} ${when}: ${output}`);
    };
    await exitsWith(0, 'with no fault');
    await kill(x); await seconds(12); await exitsWith(0, 'with one region dead');
    await kill(y); await seconds(8); await exitsWith(1, 'with two regions dead');
    await start(x, y);
  },

  /** A copy of a running node's disk is started under the same id, on the ports of that region's spare. The first answers, so the second must end. */
  async twin() {
    const node = dice.pick(cluster.nodes.filter(it => !spares.includes(it))), { port, http } = spares.find(spare => spare.region === node.region);
    const changes = { '--data': `${node.data}.old`, '--listen': `127.0.0.1:${port}`, '--advertise': `127.0.0.1:${port}`, '--http': `127.0.0.1:${http}` };
    await node.copyDisk();
    say(`a twin of ${node.id} starts`);
    const [program, ...args] = node.child.spawnargs.map((word, i, all) => changes[all[i - 1]] ?? word), log = fs.openSync(`${node.data}-twin.log`, 'a');
    const twin = spawn(program, args, { stdio: ['ignore', log, log], env: { ...process.env, JDK_JAVA_OPTIONS: `-Xmx2g -Djava.io.tmpdir=${cluster.dir}/tmp` } });
    process.on('exit', () => twin.kill('SIGKILL'));
    await until(90, () => twin.exitCode !== null);
    twin.kill('SIGKILL');
    expect(48, node.alive && /another process has the id/i.test(fs.readFileSync(`${node.data}-twin.log`, 'utf8')), `the twin of ${node.id} ended with ${twin.exitCode}, and the first ${node.alive ? 'lives' : 'ended'}`);
  },

  /** A bit is flipped in each table and manifest of one node. The usual judge sees any wrong answer. */
  async 'damaged-files'() {
    const node = dice.pick(cluster.nodes);
    await kill(node);
    const files = filesIn(`${node.data}/groups`).filter(path => /\.sst$|MANIFEST/.test(path));
    const distinct = new Map(files.map(path => [fs.statSync(path).ino, path])); // a table and its checkpoint share files
    distinct.forEach(flipBit);
    say(`${distinct.size} files of ${node.id} are damaged`);
    expect(48, (await start(node))[0] && distinct.size, `${node.id} did not turn ready with ${distinct.size} damaged files`);
  },

  async 'damaged-backup'() {
    const place = `${cluster.dir}/backup-to-damage`, verify = () => cluster.command('restore', '--verify-only', place);
    fs.rmSync(place, { recursive: true, force: true });
    const taken = await cluster.command('backup', place), sound = await verify();
    expect(43, taken.code === 0 && sound.code === 0, `a sound backup failed: ${taken.output} ${sound.output}`);
    if (taken.code) return;
    for (const damage of [flipBit, path => fs.truncateSync(path, fs.statSync(path).size - 1), fs.rmSync]) {
      const path = dice.pick(filesIn(place)), bytes = fs.readFileSync(path);
      damage(path);
      expect(43, (await verify()).code !== 0, `a backup passed with damage to ${path}`);
      fs.writeFileSync(path, bytes);
    }
  },
});
