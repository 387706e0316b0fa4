import type { Manifest } from "../manifest.js";
import { printInEffect, serveEffects } from "./effect-server.js";
import { traceOf } from "./failures.js";
import { quit, toHost } from "./frames.js";
import { guardProcess } from "./guard.js";
import { types } from "./registry.js";
import { forbidFetch, printInTurn, serveTurns } from "./turn-server.js";

/** Where a bundle begins. The host gives the process its role and the host's process id. */
export async function serve(
  manifest: Manifest,
  loadModules: () => Promise<Record<string, unknown>>,
): Promise<void> {
  const [role, hostPid] = process.argv.slice(-2);
  guardProcess(Number(hostPid), role === "turns" ? printInTurn : printInEffect);
  Error.stackTraceLimit = 30;
  if (role === "turns") {
    forbidFetch();
  }
  try {
    types.load(manifest, await loadModules());
  } catch (error) {
    toHost.add(["broken", traceOf(error)]);
    toHost.send();
    quit();
  }
  toHost.add(["ready"]);
  toHost.send();
  if (role === "turns") {
    serveTurns();
  } else {
    serveEffects();
  }
}
