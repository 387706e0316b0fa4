// One thread of clients. Each sends its next write as soon as it has the answer to the last.
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import { Connection } from "./connection.mjs";
import { Tally } from "./tally.mjs";

const PAUSE_AFTER_FAILURE_MILLIS = 100;

const { ports, prefix, names, clients } = workerData;
const system = await import(`./systems/${workerData.system}.mjs`);
const tally = new Tally(workerData.tally);
const values = Array.from({ length: names }, () => []);

let weight = 0;
const weightsUpTo = Array.from({ length: names }, (_, rank) => (weight += 1 / (rank + 1)));

/** Every name once, so that creating them is over before the measuring. Then Zipf's law. */
function nextName() {
  const turn = tally.nextTurn();
  if (turn < names) return turn;
  const drawn = Math.random() * weight;
  let [low, high] = [0, names - 1];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (weightsUpTo[middle] < drawn) low = middle + 1;
    else high = middle;
  }
  return low;
}

let stopped = false;
parentPort.once("message", () => (stopped = true));

async function client() {
  const connections = ports.map(system.connect ?? ((port) => new Connection(port)));
  while (!stopped) {
    const name = nextName();
    const highestBefore = tally.send(name);
    const sentMillis = performance.now();
    const { status, body } = await connections[name % ports.length].post(system.add(prefix + name));
    if (status === 200) {
      const value = system.valueIn(body);
      tally.acknowledge(name, value, highestBefore, performance.now() - sentMillis);
      values[name].push(value);
    } else {
      tally.fail(name);
      await sleep(PAUSE_AFTER_FAILURE_MILLIS);
    }
  }
}

await Promise.all(Array.from({ length: clients }, client));
parentPort.postMessage(values);
