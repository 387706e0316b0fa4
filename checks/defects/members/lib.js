// Run the scripts from the root of a built checkout.
const fs = require('fs'), path = require('path');
const lib = { ...require(path.resolve('checks/defects/values/lib')), ...require(path.resolve('checks/defects/sql/lib/deploy')) };
/** «x» is only in the second version, and ‹x› only in the first. */
const version = (text, n) => text.replace(/«(.*?)»/gs, n === 2 ? '$1' : '').replace(/‹(.*?)›/gs, n === 1 ? '$1' : '');
function javaJar(name, text, tree) {
  const file = path.join(fs.mkdtempSync(`${lib.tmp}/src-`), `${name}.java`);
  fs.writeFileSync(file, `import io.tenure.api.*; import java.util.*; import java.time.*;\n${text}`);
  return lib.jar(file, tree);
}
module.exports = { ...lib, version, javaJar };

/** Stores a value of class T, deploys the second version, and compares that value with one that is made alike afterwards. --old runs the former release. */
module.exports.added = ({ kotlin, type, make, text, mustOpen }) => lib.check(async () => {
  const tree = process.argv.includes('--old') ? process.env.OLD_TREE ?? path.resolve('../old') : '.', { write, must, show } = lib;
  const source = kotlin
    ? `${type}\nclass Box : DurableObject() { private val c = cell("c", T::class.java)\n fun put() { c.set(${make}) }\n fun touch(): String { val v = c.get()!!; c.set(v); return ${text} } }`
    : `public class Box extends DurableObject { static ${type} private final Cell<T> c = cell("c", T.class); public void put() { c.set(${make}); } public String touch() { var v = c.get(); c.set(v); return ${text}; } }`;
  const [first, second] = await Promise.all([1, 2].map(async n => kotlin ? lib.kotlinJars(`v${n}`, version(source, n)) : [await javaJar('Box', version(source, n))]));
  const { a } = await lib.Cluster.start(lib.THREE_NODES, { tree, apps: first, flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  await must(write(a, 'box/stored/put'));
  const refusal = await lib.deploy(a, ...second).then(() => '', failure => `${failure.stdout}${failure.stderr}`);
  if (refusal && !/@WhenAbsent|migration|\.migrate\(/.test(refusal)) throw new Error(refusal);
  if (refusal && mustOpen) lib.defect(`the deploy is refused: ${refusal}`);
  if (refusal) return `the deploy is refused: ${refusal}`;
  await must(write(a, 'box/fresh/put'));
  const stored = await write(a, 'box/stored/touch'), fresh = await must(write(a, 'box/fresh/touch'));
  if (stored.status !== 200 && !lib.refused(stored)) throw new Error(show(stored));
  if (stored.status === 200 ? stored.body !== fresh : mustOpen) lib.defect(`the stored value gives ${stored.text}, and the same one made now "${fresh}"`);
  return `the stored value gives ${show(stored)}`;
});

/** Calls put() in the first version of some TypeScript, deploys the second, and gives touch()'s answer. */
module.exports.rebuilt = async source => {
  const bundle = n => {
    const file = `${fs.mkdtempSync(`${lib.tmp}/src-`)}/box.ts`;
    fs.writeFileSync(file, `import { DurableObject } from "tenure-objects";\n${version(source, n)}\nconsole.debug("version ${n}");`);
    return lib.build(file);
  };
  const first = await bundle(1), second = await bundle(2);
  const { a } = await lib.Cluster.start(lib.THREE_NODES, { apps: [first], flags: ['--accept-unsigned-deploys', '--warm-up=false'] });
  const put = await lib.write(a, 'box/x/put');
  if (put.status === 500) lib.defect(`a sound value is not stored: ${put.body.detail}`);
  await lib.must(put);
  await lib.deploy(a, second);
  return lib.write(a, 'box/x/touch');
};
