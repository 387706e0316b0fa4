// Says whether anything in a record can explain a `missed` frame. An edge sends one when a message is lost, or when it has had to subscribe to its object afresh.

/** Service is owed again so long after a fault, so a subscription must be back by then. */
const RECOVERY_MS = 10000;

/** The times in which a node was down, frozen or not ready, a link was cut, or a fault overloaded the cluster. */
function troubles(lines) {
  const spans = [], open = new Map();
  const set = (what, isTroubled, t) => {
    if (isTroubled && !open.has(what)) spans.push(open.set(what, { t0: t, t1: Infinity }).get(what));
    if (!isTroubled && open.has(what)) { open.get(what).t1 = t; open.delete(what); }
  };
  for (const l of lines) {
    if (l.k === 'cut') set('cut', l.links.length > 0, l.t);
    if (l.k === 'fault') set('overload', ['flood', 'storm'].includes(l.name), l.t);
    if (l.k === 'node') set(l.id, !['ready', 'thawed'].includes(l.state) && !(l.state === 'exited' && l.told === 'removed'), l.t);
    if (l.what === 'remove' || l.what === 'drain') set(l.id, false, l.t1 ?? open.get(l.id)?.t0 + RECOVERY_MS);
  }
  return spans;
}

/** Returns a test of a frame's time. `answers` are the object's, whose epochs show when it changed its owner or was released. */
function causesIn(lines) {
  const spans = troubles(lines);
  return (t, answers) => {
    const known = answers.filter(it => it.epoch), before = known.findLast(it => it.t1 < t - RECOVERY_MS) ?? known[0], after = known.find(it => it.t0 > t);
    return !before || before.t1 > t || before.epoch !== after?.epoch || spans.some(it => it.t0 <= t && t <= it.t1 + RECOVERY_MS);
  };
}

module.exports = { causesIn };
