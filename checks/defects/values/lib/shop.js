const fs = require('fs'), path = require('path');
const { defect, tmp, Cluster, THREE_NODES, jar, write, read, must, refused, show } = require('../../lib');
const { deploy } = require('../../sql/lib/deploy');

/** Stores Shop's values, deploys a release with these edits, and demands that the method's answer stays or is refused. */
module.exports = async function survives(method, edits) {
  const first = path.join(__dirname, '../types/Shop.java'), second = path.join(tmp, 'Shop.java');
  fs.writeFileSync(second, Object.entries(edits).reduce((text, [from, to]) => text.replaceAll(from, to), fs.readFileSync(first, 'utf8')));
  const [older, newer] = await Promise.all([jar(first), jar(second)]);
  const { a } = await Cluster.start(THREE_NODES, { apps: [older], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'shop/s/fill'));
  const before = await must(read(a, `shop/s/${method}`));
  await deploy(a, newer);
  const after = await read(a, `shop/s/${method}`);
  if (after.status !== 200 && !refused(after)) throw new Error(`the read got ${show(after)}`);
  if (after.status === 200 && after.body !== before) defect(`${method} was stored as ${before}, and after the deploy reads as ${after.body}, with no write`);
  return `${method} was ${before}, and is ${show(after)}`;
};
