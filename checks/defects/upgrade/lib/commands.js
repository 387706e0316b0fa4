// Jars of this folder's types, and commands whose output is shown.
const path = require('path');
const all = require('.');
const ownJar = (name, tree = all.OLD) => all.jar(path.resolve(__dirname, '../types', name), tree);
/** Runs a command to its end, and prints what it said. */
async function run(tree, ...args) {
  const running = all.commandOf(tree, ...args);
  running.status = await running.ended;
  all.say(`${tree === '.' ? 'new' : 'old'} ${args.join(' ').replaceAll(all.tmp, '').replace(/ --url \S+/, '')} -> ${running.status}: ${running.output.split('NODE')[0].replace(/\s+/g, ' ').slice(-420)}`);
  return running;
}
module.exports = { ...all, ownJar, run };
