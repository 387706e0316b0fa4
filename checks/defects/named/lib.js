// Orders that charge a card independently, begun in every kind of turn, in Java and in TypeScript.
const fs = require('fs'), path = require('path'), lib = require('../typescript/lib');
const { tmp, run, must, read, write, newKey } = lib;

const OLD = path.resolve(process.env.OLD_TREE ?? '../old');
const KINDS = ['client', 'alarm', 'message', 'effect', 'undelivered'];
const WAYS = ['root', 'callee', 'down', 'read', 'apartread', 'nested', 'nestedown', 'sql', 'id', 'fixed', 'two', 'same', 'late', 'between', 'fallback'];
const flags = ['--warm-up=false', '--partitions', '1', '--config', `flags=${tmp}`];
const setFlag = (name, isSet) => isSet ? fs.writeFileSync(`${tmp}/${name}`, '') : fs.rmSync(`${tmp}/${name}`, { force: true });

/** The jar and the bundle. For an earlier release the calls have no names. */
async function apps(tree = '.', names = ['Shops.java', 'shops.ts']) {
  const folder = fs.mkdtempSync(`${tmp}/app-`), sourceOf = name => {
    const text = fs.readFileSync(`${__dirname}/types/${name}`, 'utf8');
    return tree === '.' ? text : text.replace(/independently\("\w+"\)/g, 'independently()');
  };
  fs.mkdirSync(`${folder}/src`);
  fs.writeFileSync(`${folder}/${names[0]}`, sourceOf(names[0]));
  fs.writeFileSync(`${folder}/src/index.ts`, sourceOf(names[1]));
  fs.writeFileSync(`${folder}/package.json`, '{"type": "module"}');
  fs.writeFileSync(`${folder}/tsconfig.json`, JSON.stringify({ extends: path.resolve(tree, 'typescript/tsconfig.project.json'), include: ['src'] }));
  const [jar, built] = await Promise.all([require('../lib').jar(`${folder}/${names[0]}`, tree), run('node', [`${tree}/typescript/dist/build/command.js`, 'build', folder])]);
  if (built.status) throw new Error(built.output);
  return [jar, `${folder}/dist/objects.zip`];
}

/** The bundle of one file of this folder's types/. */
const buildTypeScript = name => lib.build(path.resolve(__dirname, 'types', name));

const orders = round => ['shop', 'store'].flatMap(type => KINDS.flatMap(kind => WAYS.map(way => ({ type, kind, way, id: `${round}-${type}-${kind}-${way}`, key: newKey() }))));
const begin = async (node, order, seconds) => order.answer = await write(node, `${order.type}/${order.id}/begin`, { kind: order.kind, way: order.way }, { key: order.key, seconds });
const linesOf = (node, order, role = 'card') => must(read(node, `card/${order.id}.${role}/lines`));

async function each(items, atOnce, fn) {
  const left = [...items];
  await lib.together(atOnce, async () => { while (left.length) await fn(left.shift()); });
}

/** Waits for the orders to finish. Gives those that are wrong, and those that have not finished. */
async function judge(node, all, seconds) {
  let open = all;
  await lib.until(seconds, async () => {
    await each(open, 10, async order => order.done = await must(read(node, `${order.type}/${order.id}/done`)));
    open = open.filter(({ done, answer }) => !done.length && answer.status === 200);
    return !open.length || void await lib.sleep(2000);
  });
  await each(all, 10, async order => Object.assign(order, { card: await linesOf(node, order), bounced: await linesOf(node, order, 'bounced') }));
  const show = ({ id, answer, done, card, bounced }) => `${id}: ${answer.status} ${answer.body?.detail ?? ''} ${JSON.stringify({ done, card, bounced })}`;
  const isWrong = ({ way, done, card }) => card.length > (['two', 'same', 'between'].includes(way) ? 2 : 1) || done.length > 1 || done.length && done[0] !== card.join(' ');
  return { wrong: all.filter(isWrong).map(show), unfinished: all.filter(({ done }) => !done.length).map(show) };
}

function verdict({ wrong, unfinished }, count) {
  [...wrong.map(it => `wrong: ${it}`), ...unfinished.map(it => `unfinished: ${it}`)].forEach(lib.say);
  if (wrong.length || unfinished.length) lib.defect(`of ${count} orders, ${wrong.length} were charged wrongly and ${unfinished.length} never finished`);
  return `each of ${count} orders was charged once, and finished with its first answer`;
}

module.exports = { ...lib, OLD, flags, setFlag, apps, buildTypeScript, orders, begin, linesOf, each, judge, verdict };
