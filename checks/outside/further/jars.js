// Promises 14 and 39: an upgrade, a rollback and the upgrade again, one node at a time. The older jar lacks a method, and a member of the stored value.
const fs = require('fs'), { sleep } = require('../util'), { uuid7 } = require('../client'), { series } = require('../load');

let batch = 0;

module.exports = ({ cluster, dice, say, expect, call, during, show, start }) => {
  async function rollOut(version) {
    say(`the ${version} jar is rolled out`);
    fs.copyFileSync(`${cluster.dir}/${version}.jar`, `${cluster.dir}/next.jar`);
    fs.renameSync(`${cluster.dir}/next.jar`, `${cluster.dir}/profile.jar`); // running nodes keep the file that they have open
    for (const node of dice.shuffle(cluster.nodes)) { await node.kill('SIGTERM'); await start(node); }
  }

  /** Only the newer jar can read a profile. Says whether it did. */
  async function compare(profile) {
    const { path, note, visits, unsure } = profile, { status, body } = await call(`${path}/read`);
    if (status === 200) expect(39, (!note || body.note === note) && body.visits >= visits && body.visits <= visits + unsure, `${show(profile)} reads as ${show(body)}`);
    return status === 200;
  }

  /** A profile gets one note. The call that writes it is repeated for ever, under its key. */
  async function use(profile) {
    const { path, key } = profile, visit = await call(`${path}/visit`, {});
    if (visit.status === 200) profile.visits++; else profile.unsure += visit.unsure;
    const answer = await call(`${path}/annotate`, { note: path }, { key });
    if (profile.note) expect(14, answer.body === path, `a repeat on ${path} got ${show(answer)}`);
    else if (answer.status === 200) profile.note = path;
    else profile.key = uuid7();
    await compare(profile);
    await sleep(500);
  }

  return {
    async 'changed-jars'() {
      const profiles = series(`profile/p${batch++}`, 12).map(path => ({ path, key: uuid7(), visits: 0, unsure: 0 }));
      await during(rollOut('new').then(() => rollOut('old')).then(() => rollOut('new')), profiles.length, i => use(profiles[i]));
      for (const profile of profiles) expect(39, await compare(profile) && profile.note, `${profile.path} could not be read at the end, or never took a note`);
    },
  };
};
