import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { setUpTenure } from "tenure-objects/testing";
import type { Hoarder } from "./hoarders/src/index.js";

const tenure = setUpTenure({ folder: "test/hoarders" });

const hoarder = (name: string) => tenure.object<Hoarder>("hoarder", name);

test("instances grow beyond what a turn's process may hold, and none of them ends", async () => {
  // A host gives a process to each of its first eight instances at most.
  const byProcess = new Map<number, string[]>();
  let pair: string[] = [];
  for (let number = 0; pair.length < 2; number++) {
    const pid = await hoarder(`h${number}`).call("pid");
    pair = [...(byProcess.get(pid) ?? []), `h${number}`];
    byProcess.set(pid, pair);
  }

  for (const mib of [100, 200, 300]) {
    for (const name of pair) {
      expect(await hoarder(name).call("grow", { mib: 100 })).toBe(mib);
    }
  }

  const full = await hoarder(pair[0]!).call("pid");
  for (const name of pair) {
    expect(await hoarder(name).call("grow", { mib: 0 })).toBe(300);
  }
  // Only Linux tells a host how much a process holds.
  for (let number = 0; process.platform === "linux" && number < 24; number++) {
    expect(await hoarder(`later${number}`).call("pid")).not.toBe(full);
  }
});

function residentMibOf(pid: number): number {
  try {
    return Number(/VmRSS:\s+(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))![1]) >> 10;
  } catch {
    return 0;
  }
}

test.runIf(process.platform === "linux")(
  "an instance that has filled its process ends, and its memory is freed beside a neighbour",
  async () => {
    const byProcess = new Map<number, string>();
    let [name, pid] = ["", 0];
    for (let number = 0; !byProcess.has(pid); number++) {
      byProcess.set(pid, name);
      name = `ending${number}`;
      pid = await hoarder(name).call("pid");
    }
    await hoarder(name).call("grow", { mib: 300 });
    await expect.poll(() => residentMibOf(pid)).toBeGreaterThan(300);

    await expect(hoarder(name).call("end")).rejects.toThrow();

    await expect.poll(() => residentMibOf(pid), { timeout: 15_000 }).toBeLessThan(256);
    expect(await hoarder(byProcess.get(pid)!).call("pid")).toBe(pid);
  },
);

test("a turn beside kept instances may take 1 GiB more than they hold", () => {
  const script = `
    import { setTimeout as sleep } from "node:timers/promises";
    import { guardProcess, isBloated, setKeptMemoryAside } from "./dist/worker/guard.js";
    guardProcess(process.ppid, () => false);
    const held = [new Uint8Array(300 << 20).fill(1)];
    while (!isBloated()) await sleep(10);
    setKeptMemoryAside();
    held.push(new Uint8Array(750 << 20).fill(1));
    await sleep(500);
    console.log("still running");
    held.push(new Uint8Array(400 << 20).fill(1));
    await sleep(60_000);
    console.log(held.length);
  `;
  const node = [process.execPath, "--input-type=module", "--eval", script];
  const { signal, stderr } = spawnSync("sh", ["-c", 'ulimit -c 0; exec "$@"', "sh", ...node], {
    env: { TENURE_KEPT_MIB: "300", PATH: process.env.PATH },
    encoding: "utf8",
  });

  expect([stderr, signal]).toEqual(["still running\n", "SIGABRT"]);
});
