// Adds to ./lib what the scripts about TypeScript's stored types share.
const fs = require('fs');
const lib = require('./lib');

const bundle = (source, n) => {
  const file = `${fs.mkdtempSync(`${lib.tmp}/src-`)}/box.ts`;
  fs.writeFileSync(file, `import { DurableObject } from "tenure-objects";\n${lib.version(source, n)}\nconsole.debug("version ${n}");`);
  return lib.build(file);
};

/** Demands that a deploy is refused for its shapes, and then forces it, so that the reader is tried as well. */
async function force(node, file) {
  const refusal = await lib.deploy(node, file).then(() => '', error => error.stderr);
  if (!refusal.includes('would not be certain')) lib.defect(`the deploy is not refused for its shapes: ${refusal}`);
  await lib.deploy(node, file, '--forget', 'box');
}

/** As `rebuilt`, for a change that a deploy must refuse. */
async function forced(source) {
  const first = await bundle(source, 1), second = await bundle(source, 2);
  const { a } = await lib.Cluster.start(lib.THREE_NODES, { apps: [first], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await lib.must(lib.write(a, 'box/x/put'));
  await force(a, second);
  return lib.write(a, 'box/x/touch');
}

module.exports = { ...lib, force, forced };
