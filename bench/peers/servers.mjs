import { execFileSync, spawn } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export const INSTALLED = path.join(import.meta.dirname, "target");

const TICK_MICROS = 1e6 / Number(execFileSync("getconf", ["CLK_TCK"]));
const START_PATIENCE_MILLIS = 120_000;

/** The processes of one system: all on the same cores, with a folder and some ports of their own. */
export class Servers {
  #cores;
  #children = [];
  #uncounted = new Set();

  constructor(name, cores, firstPort) {
    this.#cores = cores;
    this.firstPort = firstPort;
    // The system's temporary folder may be in memory, where fsync is free.
    this.folder = fs.mkdtempSync(path.join(INSTALLED, `${name}-`));
  }

  /** Returns the file's path. */
  write(name, text) {
    const file = path.join(this.folder, name);
    fs.writeFileSync(file, text);
    return file;
  }

  newFolder(name) {
    return fs.mkdtempSync(path.join(this.folder, `${name}-`));
  }

  start(name, command, environment = {}) {
    this.#spawn(name, ["taskset", "--cpu-list", this.#cores, ...command], environment);
  }

  /** It runs on the client's cores. */
  startUncounted(name, command) {
    this.#uncounted.add(this.#spawn(name, command, {}).pid);
  }

  /** Each gets a process group, by which its own children are counted and stopped too. */
  #spawn(name, [program, ...words], environment) {
    const log = fs.openSync(path.join(this.folder, `${name}.log`), "a");
    const child = spawn(program, words, {
      cwd: this.folder,
      env: { ...process.env, ...environment },
      stdio: ["ignore", log, log],
      detached: true,
    });
    fs.closeSync(log);
    this.#children.push(child);
    return child;
  }

  /** Returns the first answer of `ask` that is not false, and not an error. */
  async until(what, ask) {
    const deadline = Date.now() + START_PATIENCE_MILLIS;
    while (Date.now() < deadline && this.allAlive()) {
      const answer = await ask().catch(() => false);
      if (answer) return answer;
      await sleep(200);
    }
    throw new Error(`waited in vain for ${what}; the logs are in ${this.folder}`);
  }

  allAlive() {
    return this.#children.every((child) => child.exitCode === null && child.signalCode === null);
  }

  /** User and kernel time so far. */
  cpuMicros() {
    return this.#processes()
      .filter((each) => !this.#uncounted.has(each.group))
      .reduce((sum, each) => sum + each.ticks * TICK_MICROS, 0);
  }

  kill() {
    for (const child of this.#children) {
      try {
        process.kill(-child.pid, "SIGKILL");
      } catch (error) {
        if (error.code !== "ESRCH") throw error;
      }
    }
  }

  async stop() {
    this.kill();
    while (this.#processes().some((each) => each.threads > 1 || each.state !== "Z"))
      await sleep(100);
  }

  discard() {
    fs.rmSync(this.folder, { recursive: true });
    // What the deletion leaves for the disk to do must not fall on the next system.
    execFileSync("sync", ["--file-system", INSTALLED]);
  }

  #processes() {
    const groups = this.#children.map((child) => child.pid);
    return fs
      .readdirSync("/proc")
      .filter((name) => /^\d+$/.test(name))
      .flatMap(statusOf)
      .filter((each) => groups.includes(each.group));
  }
}

/** Nothing, if the process has just ended. */
function statusOf(pid) {
  try {
    const text = fs.readFileSync(`/proc/${pid}/stat`, "utf8");
    const fields = text.slice(text.lastIndexOf(")") + 2).split(" ");
    const [group, user, kernel, threads] = [2, 11, 12, 17].map((index) => Number(fields[index]));
    return [{ state: fields[0], group, ticks: user + kernel, threads }];
  } catch {
    return [];
  }
}
