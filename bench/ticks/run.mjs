#!/usr/bin/env node
// Measures how punctual alarms are in games that tick at 20 Hz, on a cluster that runs Game.java:
//
//   javac -parameters -cp 'server/target/lib/*' -d /tmp/game bench/ticks/Game.java
//   jar cf /tmp/game.jar -C /tmp/game .
//   ./tenure dev --app /tmp/game.jar --rtt 80,80,150
//   node bench/ticks/run.mjs [--edge URL] [--games 1] [--ticks 400]
//
// It needs the TypeScript client to be built. That checks that no event is missing or repeated.
import { randomUUID } from "node:crypto";
import { parseArgs } from "node:util";
import { Tenure } from "../../clients/typescript/dist/index.js";

const SKIPPED_TICKS = 40;
const text = (value) => ({ type: "string", default: value });
const { values: options } = parseArgs({
  options: { edge: text("http://127.0.0.1:7400"), games: text("1"), ticks: text("400") },
});
const tenure = new Tenure({ edges: options.edge });

/** Returns each tick's lateness at its host, and the time at which its event arrived here. */
async function play() {
  const game = tenure.object("game", randomUUID());
  const count = SKIPPED_TICKS + Number(options.ticks);
  const ticks = [];
  const subscription = game.subscribe({
    after: 0,
    onEvent(micros) {
      if (ticks.push({ lateMs: micros / 1000, arrivedMs: performance.now() }) === count) {
        subscription.close();
      }
    },
  });
  await game.call("start", { ticks: count });
  await subscription.closed;
  return ticks.slice(SKIPPED_TICKS);
}

function percentiles(values) {
  values.sort((a, b) => a - b);
  const at = (share) => values[Math.floor(share * (values.length - 1))].toFixed(1);
  return `p1 ${at(0.01)}, median ${at(0.5)}, p99 ${at(0.99)}, worst ${at(1)} ms`;
}

const games = await Promise.all(Array.from({ length: Number(options.games) }, play));
const gaps = games.flatMap((it) => it.slice(1).map((tick, i) => tick.arrivedMs - it[i].arrivedMs));
console.log(`rate      ${((1000 * gaps.length) / gaps.reduce((a, b) => a + b)).toFixed(2)} Hz`);
console.log(`lateness  ${percentiles(games.flat().map((tick) => tick.lateMs))}`);
console.log(`gaps      ${percentiles(gaps)}`);
