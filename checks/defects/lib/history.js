// Clusters with an archive, their exports, and a copy that follows the feed of changes.
const { execFileSync } = require('child_process'), fs = require('fs');
const { tmp, sleep, say } = require('./check');
const { request } = require('./client');
const { Cluster } = require('./cluster');
const { command, urlOf } = require('./backups');

const ARCHIVE = `${tmp}/archive`, FLAGS = ['--partitions=1', '--warm-up=false'];

/** Runs a command to its end. */
async function tenure(...args) {
  const running = command(...args), status = await running.ended;
  say(`${args.join(' ').replaceAll(`${tmp}/`, '')}: ${status}, ${running.lastLine.slice(0, 260)}`);
  return { status, output: running.output, lastLine: running.lastLine };
}

/** The same, for one that the scenario cannot do without. */
async function mustRun(...args) {
  const ended = await tenure(...args);
  if (ended.status !== 0) throw new Error(ended.lastLine);
  return ended;
}

/** A time after all that has been answered, and before all that is sent next. */
async function moment() {
  await sleep(3);
  const time = new Date().toISOString();
  await sleep(3);
  return time;
}

/** Each node gets `setClock(milliseconds ahead)`. */
async function startWithClocks(layout, options, ahead = {}) {
  execFileSync('cc', ['-shared', '-fPIC', '-o', `${tmp}/clock.so`, `${__dirname}/wall-clock.c`, '-ldl']);
  const cluster = await Cluster.start({}, options);
  for (const [id, roles] of Object.entries(layout)) {
    const node = cluster.add(id, roles), start = node.start.bind(node), file = `${node.data}.ahead`;
    node.setClock = (millis, flag = 'r+') => fs.writeFileSync(file, new BigInt64Array([BigInt(millis)]), { flag });
    node.setClock(ahead[id] ?? 0, 'w');
    node.start = more => start({ ...more, env: { LD_PRELOAD: `${tmp}/clock.so`, AHEAD_FILE: file } });
  }
  await Promise.all(cluster.nodes.map(node => node.start().ready()));
  return cluster;
}

const linesOf = text => text.split('\n').filter(Boolean).map(line => JSON.parse(line));

/** What a reader of exports and feeds knows, kept by the rules of docs/changes.md. */
class Copy {
  objects = new Map();
  lines = [];
  cursor = 'start';

  static ofExport(folder) {
    const copy = Object.assign(new Copy(), { folder, cursor: JSON.parse(fs.readFileSync(`${folder}/export.json`)).cursor });
    for (const line of linesOf(fs.readFileSync(`${folder}/objects.jsonl`, 'utf8'))) copy.#apply(line);
    return copy;
  }

  #apply(line) {
    const known = this.objects.get(line.object) ?? { sequence: -1, rows: new Map() };
    if (line.sequence <= known.sequence) return;
    this.objects.set(line.object, Object.assign(known, { sequence: line.sequence, home: line.home ?? known.home }));
    if (line.deleted) known.rows.clear();
    for (const entry of line.entries ?? []) {
      const row = entry.cell ?? entry.row ?? (entry.alarms ? '(alarms)' : `${entry.map ?? entry.log}/${entry.key ?? entry.index ?? ''}`);
      if (entry.database) known.database = `${this.folder}/${entry.database}`;
      else if (entry.cleared) for (const key of known.rows.keys()) key.startsWith(row) && known.rows.delete(key);
      else if (entry.deleted || entry.alarms?.length === 0) known.rows.delete(row);
      else if ('value' in entry || entry.stored || entry.alarms) known.rows.set(row, 'value' in entry ? entry.value : entry.stored ?? entry.alarms);
    }
  }

  get(object, row) { return this.objects.get(object)?.rows.get(row); }
  textOf(object) { return JSON.stringify([...this.objects.get(object)?.rows ?? []].sort()); }

  /** Names the objects in which two copies differ. */
  differences(other) {
    return [...new Set([...this.objects.keys(), ...other.objects.keys()])].filter(it => this.textOf(it) !== other.textOf(it))
      .map(it => `${it} is ${this.textOf(it).slice(0, 200)}, and not ${other.textOf(it).slice(0, 200)}`);
  }

  /** Reads one page, and gives the answer. */
  async readPage(node, query = '') {
    const answer = await request(node, 'GET', `/v1/admin/changes?after=${encodeURIComponent(this.cursor)}${query}`);
    for (const line of answer.status === 200 ? linesOf(answer.text) : []) {
      if (line.cursor) Object.assign(this, { cursor: line.cursor, reached: Date.parse(line.time) });
      else this.lines.push(line) && this.#apply(line);
    }
    return answer;
  }

  /** Reads until the cursor has passed the present. Gives the last answer if it does not get there. */
  async catchUp(node, query, seconds = 40) {
    for (const goal = Date.now() + 1000, end = goal + seconds * 1000; ;) {
      const answer = await this.readPage(node, query);
      if (this.reached >= goal) return undefined;
      if (answer.status === 409 || answer.status === 400 || Date.now() > end) return answer;
      if (answer.status !== 200) await sleep(300);
    }
  }
}

let exported = 0;

/** Gives `{ copy }` or `{ refusal }`. */
async function tryExport(place, ...flags) {
  const folder = `${tmp}/export-${++exported}`, { status, lastLine } = await tenure('export', place, folder, ...flags);
  return status === 0 ? { copy: Copy.ofExport(folder) } : { refusal: lastLine };
}

async function exportOf(place, ...flags) {
  const { copy, refusal } = await tryExport(place, ...flags);
  if (!copy) throw new Error(refusal);
  return copy;
}

/** The files of an archive in a folder. */
const filesIn = folder => fs.readdirSync(folder, { recursive: true }).map(it => `${folder}/${it}`).filter(it => fs.statSync(it, { throwIfNoEntry: false })?.isFile()).sort();

const at = node => `--url=${urlOf(node)}`;

module.exports = { ARCHIVE, FLAGS, tenure, mustRun, moment, startWithClocks, Copy, tryExport, exportOf, filesIn, at };
