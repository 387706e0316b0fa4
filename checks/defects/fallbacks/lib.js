// The library of the checkout that the script is run from. --old runs the nodes of ac941e04.
const path = require('path'), all = require(path.resolve('checks/defects/lib'));
const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? path.resolve('../old') : '.';
const options = async () => ({ tree, heap: '512m', flags: ['--warm-up=false', '--partitions', '1'], apps: [await all.jar(path.join(__dirname, 'types/Types.java'), tree)] });
async function start() {
  const cluster = await all.Cluster.start(all.THREE_NODES, await options());
  for (let i = 0; i < 3; i++) await all.must(all.write(cluster.a, `shop/warm${i}-1/note`, { line: '' }));
  return cluster;
}
/** The body returns [is it wrong, what happened]. */
function scenario(script, body) {
  script.exports = body;
  if (require.main === script) all.check(async () => { const [isWrong, text] = await body(await start(), all.control); return isWrong ? all.defect(text) : text; });
}
module.exports = { ...all, options, start, scenario };
