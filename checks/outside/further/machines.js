// Faults of whole machines: power losses that drop unsynced bytes and names, wrong wall clocks, damage to a running node, and twins that serve.
// The first two need MACHINES=1 in the environment, which preloads machine.c into every node.
const fs = require('fs'), path = require('path'), { execFileSync } = require('child_process'), { sleep, until } = require('../util');

const idOf = file => { const it = fs.statSync(file, { bigint: true }); return `${it.ino}-${it.birthtimeNs}`; };
const listing = folder => fs.readdirSync(folder, { withFileTypes: true }).map(it => `${it.isDirectory() ? 'd' : 'f'}/${idOf(`${folder}/${it.name}`)}/${it.name}`);
const filesIn = folder => { try { return fs.readdirSync(folder, { recursive: true }).map(name => `${folder}/${name}`).filter(it => fs.statSync(it).isFile() && fs.statSync(it).size); } catch { return filesIn(folder); } };
const machineOf = node => `${node.cluster.dir}/machine-${node.id}`;

function setClock(node, millis) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64LE(BigInt(Math.round(millis)));
  fs.writeFileSync(`${machineOf(node)}/clock`, bytes, { flag: fs.constants.O_WRONLY | fs.constants.O_CREAT });
}

/** Counts all that is in the node's folder now as synced. */
function markSynced(node) {
  const machine = machineOf(node), notes = [];
  for (const name of ['files', 'former']) fs.rmSync(`${machine}/${name}`, { recursive: true, force: true });
  for (const folder of [`${machine}/files`, `${machine}/former`, node.data]) fs.mkdirSync(folder, { recursive: true });
  (function visit(folder) {
    notes.push([idOf(folder), 0, 0, ...listing(folder)].join(' '));
    for (const [kind, id, name] of listing(folder).map(entry => entry.split('/'))) {
      if (kind === 'd') visit(`${folder}/${name}`);
      else if (!fs.existsSync(`${machine}/files/${id}`)) { fs.linkSync(`${folder}/${name}`, `${machine}/files/${id}`); notes.push(`${id} 0 ${fs.statSync(`${folder}/${name}`).size}`); }
    }
  })(node.data);
  fs.writeFileSync(`${machine}/synced`, `${notes.join('\n')}\n`);
}

/** Undoes each unsynced write to a file, wholly or in some of its sectors. Returns how many bytes of earlier data are back. */
function undoOverwrites(machine, id, bytes, dice) {
  let broughtBack = 0;
  for (const name of fs.readdirSync(`${machine}/former`).filter(it => it.startsWith(`${id}_`)).sort().reverse()) {
    const former = fs.readFileSync(`${machine}/former/${name}`), offset = Number(name.split('_')[2]), isTorn = dice.chance(0.5);
    for (let at = 0; at < former.length && offset + at < bytes.length; at += 512) {
      const sector = former.subarray(at, at + 512);
      if (isTorn && dice.chance(0.5)) continue;
      sector.copy(bytes, offset + at);
      if (sector.some(Boolean)) broughtBack += sector.length;
    }
  }
  return broughtBack;
}

/** Leaves what a disk may hold after a power loss. `names` says which unsynced changes to folders survive: none, all, or those of some folders. */
function dropUnsynced(node, names, dice) {
  const machine = machineOf(node), synced = new Map(), present = new Map(), made = new Map(), dropped = { bytes: 0, overwritten: 0, folders: 0, overtaken: 0 };
  for (const line of fs.readFileSync(`${machine}/synced`, 'utf8').split('\n').slice(0, -1)) {
    const [id, began, size, ...entries] = line.split(' ');
    if (synced.get(id)?.began > Number(began)) dropped.overtaken++; // syncs of one file may end out of order
    else synced.set(id, { began: Number(began), size: Number(size), entries });
  }
  for (const name of ['.', ...fs.readdirSync(node.data, { recursive: true })]) present.set(idOf(`${node.data}/${name}`), `${node.data}/${name}`);
  (function rebuild(id, to) {
    const old = synced.get(id)?.entries ?? [], recent = present.has(id) ? listing(present.get(id)) : old;
    const entries = names === 'all' || names === 'some' && dice.chance(0.5) ? recent : old;
    dropped.folders += [...entries].sort().join() !== [...recent].sort().join();
    fs.mkdirSync(to);
    for (const [kind, child, name] of entries.map(entry => entry.split('/'))) {
      if (kind === 'd') { rebuild(child, `${to}/${name}`); continue; }
      if (made.has(child)) { fs.linkSync(made.get(child), `${to}/${name}`); continue; }
      const source = present.get(child) ?? `${machine}/files/${child}`;
      if (!fs.existsSync(source)) continue; // it was deleted while its folder was being synced
      const bytes = fs.readFileSync(source), safe = Math.min(bytes.length, synced.get(child)?.size ?? 0), some = safe + dice.below(bytes.length - safe + 1);
      dropped.overwritten += undoOverwrites(machine, child, bytes, dice);
      dropped.bytes += bytes.length - safe;
      fs.writeFileSync(`${to}/${name}`, dice.pick([() => bytes.subarray(0, safe), () => bytes.subarray(0, safe), () => bytes.subarray(0, some), () => bytes.fill(0, safe, some)])());
      made.set(child, `${to}/${name}`);
    }
  })(idOf(node.data), `${node.data}.next`);
  for (const copy of [`${node.data}.after-the-loss`, node.data]) fs.rmSync(copy, { recursive: true, force: true });
  fs.renameSync(`${node.data}.next`, node.data);
  execFileSync('cp', ['-a', node.data, `${node.data}.after-the-loss`]);
  markSynced(node);
  return dropped;
}

function preload(cluster) {
  const library = `${cluster.dir}/machine.so`;
  execFileSync('cc', ['-O2', '-shared', '-fPIC', '-o', library, path.join(__dirname, 'machine.c')]);
  for (const node of cluster.nodes) {
    const { start, forget } = node, env = { LD_PRELOAD: library, MACHINE: machineOf(node), MACHINE_DATA: node.data, MAINS: `${cluster.dir}/mains` };
    markSynced(node);
    setClock(node, Number(process.env[`CLOCK_${node.id}`] ?? 0));
    node.start = flags => { Object.assign(process.env, env); try { return start.call(node, flags); } finally { delete process.env.LD_PRELOAD; } };
    node.forget = async disk => { await forget.call(node, disk); markSynced(node); };
  }
}

module.exports = ({ cluster, client, dice, say, spares, expect, usual, kill, start }) => {
  const { nodes } = cluster, { pick, between, chance, shuffle, below } = dice, seconds = (from, to = from) => sleep(1000 * between(from, to)), mains = `${cluster.dir}/mains`;
  if (process.env.MACHINES && !fs.existsSync(`${cluster.dir}/machine.so`)) preload(cluster);

  /** The power fails at one of `trigger`'s syncs, or after `patience` seconds. */
  async function losePower(list, trigger, fuse, patience) {
    fs.writeFileSync(`${machineOf(trigger)}/fuse`, fuse);
    const blown = await until(patience, () => fs.existsSync(mains));
    await kill(...list);
    say(`the power failed ${blown ? `as ${fs.readFileSync(mains, 'utf8').slice(cluster.dir.length)} was being synced` : 'at no particular sync'}`);
    for (const file of [mains, `${machineOf(trigger)}/fuse`]) fs.rmSync(file, { force: true });
    const names = pick(['none', 'none', 'some', 'all']);
    for (const node of list) say(`${node.id} keeps ${names} of its unsynced names, and drops ${JSON.stringify(dropUnsynced(node, names, dice))}`);
  }

  function damage(node) {
    const kind = pick([/\.sst$/, /\.sst$/, /\d{20}\.log$/, /\d{20}\.log$/, /MANIFEST|CURRENT|seal|snapshot_meta/, /./]), how = pick(['flip', 'flip', 'zero', 'shorten', 'delete']);
    const files = filesIn(`${node.data}/groups`).filter(it => kind.test(it) && chance(0.7));
    for (const file of files) {
      try {
        const size = fs.statSync(file).size, at = below(size);
        if (how === 'delete') fs.rmSync(file);
        else if (how === 'shorten') fs.truncateSync(file, at);
        else {
          const handle = fs.openSync(file, 'r+'), bytes = Buffer.alloc(how === 'zero' ? Math.min(4096, size - at) : 1);
          if (how === 'flip') { fs.readSync(handle, bytes, 0, 1, at); bytes[0] ^= 1 << below(8); }
          fs.writeSync(handle, bytes, 0, bytes.length, at);
          fs.closeSync(handle);
        }
      } catch { /* the node has just deleted it */ }
    }
    say(`${how} ${files.length} files of ${node.id} that match ${kind}`);
    client.record('node', { id: node.id, state: 'forgot', disk: 'damaged' });
  }

  return {
    async 'power-loss'() {
      await losePower(nodes, pick(nodes), pick([`${1 + below(14)} /checkpoints`, `${1 + below(14)} /checkpoints`, `${1 + below(8)} /table`, `${1 + below(200)} .log`]), 20);
      await start(...nodes);
    },

    /** Only two nodes have the last writes, and the power fails again while all start. */
    async 'power-loss-twice'() {
      const [behind, ...rest] = shuffle(nodes);
      cluster.cut([behind], rest); await seconds(4, 9);
      await losePower(nodes, rest[0], `${1 + below(14)} /checkpoints`, 8);
      cluster.heal();
      start(...nodes);
      await losePower(nodes, pick([behind, behind, rest[0]]), pick([`${1 + below(6)} vote`, `${1 + below(20)} /checkpoints`, `${1 + below(50)} /table`, `${20 + below(40)} .log`]), 30);
      await start(...nodes);
    },

    async 'power-loss-in-a-refill'() {
      const node = pick(nodes);
      await kill(node); await node.forget('empty');
      start(node);
      await losePower(nodes, node, pick([`${1 + below(30)} /checkpoints`, `${1 + below(40)} /meta`, `${1 + below(70)} /table`, `${1 + below(30)} .log`]), 30);
      await start(...nodes);
    },

    /** Clocks jump every few seconds, while another fault happens. */
    async clocks() {
      let over;
      const other = usual[pick(['kill', 'stutter', 'isolate-region', 'freeze', 'rolling', 'partial'])]().then(() => over = true);
      for (; !over; await seconds(0.3, 5)) {
        const node = pick(nodes), millis = pick([-1, 1]) * pick([0, 500, 1400, 5e3, 30e3, 90e3, 7200e3, 400 * 86400e3]);
        say(`${node.id}'s clock is off by ${millis / 1000} s`);
        setClock(node, millis);
      }
      await other;
      for (const node of nodes) setClock(node, 0);
    },

    /** The damaged node is then needed, since another is cut off. At last it restarts. */
    async 'damage-while-running'() {
      const [node, other, third] = shuffle(nodes);
      cluster.cut([other], [node, third]); await seconds(4);
      damage(node); await seconds(2, 4);
      cluster.cut([third], [node, other]); await seconds(10); cluster.heal(); await seconds(8);
      await kill(node); await start(node);
    },

    /** A frozen node is started elsewhere, and wakes. Clients call both, and a peer may restart. The later one's disk is kept. */
    async 'serving-twin'() {
      const [node, peer, third] = shuffle(nodes), { port, http } = spares.find(spare => spare.region === node.region), disk = pick(['copy', 'copy', 'empty']);
      const twin = Object.assign(new node.constructor(), { id: node.id, region: node.region, roles: node.roles, cluster, port, http, advertised: port, data: `${node.data}-twin` });
      node.freeze(); await seconds(0.1);
      fs.rmSync(twin.data, { recursive: true, force: true });
      if (disk === 'copy') execFileSync('cp', ['-a', node.data, twin.data]);
      say(`${node.id} is frozen, and its twin starts on disk: ${disk}`);
      const ready = twin.start();
      cluster.edges.push(twin);
      await Promise.race([ready, chance(0.4) ? seconds(3, 8) : seconds(60)]);
      const then = pick(['nothing', 'restart', 'restart', 'cut', 'cut', 'freeze']);
      say(`${then} for ${peer.id}, and ${node.id} wakes`);
      if (then === 'restart') { await kill(peer); peer.start(); twin.freeze(); await seconds(4); }
      if (then === 'cut') cluster.cut([peer], [node, third]);
      if (then === 'freeze') twin.freeze();
      node.told = twin.told = 'twin';
      node.thaw(); await seconds(8);
      if (twin.frozen) twin.thaw();
      cluster.heal();
      await until(40, () => !node.alive || !twin.alive); await seconds(5);
      say(`the first ${node.alive ? 'lives' : 'has ended'}, and the twin ${twin.alive ? 'lives' : 'has ended'}`);
      expect(48, node.alive !== twin.alive, `of ${node.id} and its twin, ${node.alive ? 'neither' : 'both'} ended`);
      cluster.edges.pop();
      await twin.kill();
      if (node.alive) node.told = false; else await start(node);
    },
  };
};
