// A steady load of posts, and a way to slow a host down under it.
const { spawn } = require("child_process");
const { defect, children } = require("../../lib");
const { Load } = require("./load");

const BODY = JSON.stringify({ text: "x".repeat(200) });

/** Lets the process run for `runMs` after every `stopMs`, until the returned process is killed. */
function throttle(pid, { stopMs, runMs }) {
  const program = `
    const nap = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
    for (;;) {
      process.kill(${pid}, "SIGSTOP"); nap(${stopMs});
      process.kill(${pid}, "SIGCONT"); nap(${runMs});
    }`;
  children.push(spawn(process.execPath, ["-e", program], { stdio: "ignore" }));
  return children.at(-1);
}

/** Warms the rooms up, and then posts to them at the rate. No room may give one answer twice. */
async function steadyPosts(edge, { objects, warmUpPosts, mostOpen, rate }) {
  const name = (i) => `chat/o${i % objects}/post`;
  const seen = new Set();
  const onAck = (call, text) => {
    if (seen.size === seen.add(`${call} ${text}`).size) defect(`${call} gave ${text} twice`);
  };
  await new Load(edge, 1000, { body: BODY, onAck }).flat(name, warmUpPosts);
  return new Load(edge, mostOpen, { body: BODY, onAck }).steady(rate, name);
}

module.exports = { throttle, steadyPosts };
