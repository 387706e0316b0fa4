// Where a bundle begins: this runs before the project's modules. The host gives the process its role
// and the host's process id.

import type { Manifest } from "../manifest.js";
import { requireAgreement } from "./agreement.js";
import { printInEffect, serveEffects } from "./effect-server.js";
import { traceOf } from "./failures.js";
import { quit, toHost } from "./frames.js";
import { guardProcess } from "./guard.js";
import { replaceTimerFunctions } from "./instance-timers.js";
import { watchForMissingFiles } from "./missing-files.js";
import { noteTimersOfLoading } from "./module-timers.js";
import { types } from "./registry.js";
import { turns } from "./running.js";
import { offerSiteMark } from "./sites.js";
import { forbidFetch, printInTurn, serveTurns } from "./turn-server.js";
import { countUnreportedWork } from "./unreported-work.js";
import { adaptWebClassesOnFirstUse } from "./web.js";

const [role, hostPid] = process.argv.slice(-2);
guardProcess(Number(hostPid), role === "turns" ? printInTurn : printInEffect);
Error.stackTraceLimit = 30;
offerSiteMark();
if (role === "turns") {
  forbidFetch();
  noteTimersOfLoading();
  countUnreportedWork();
  replaceTimerFunctions();
  adaptWebClassesOnFirstUse();
}
process.on("uncaughtException", refuseBundle).on("unhandledRejection", refuseBundle);
let isLoaded = false;
watchForMissingFiles((error) => (isLoaded ? abandonProcess(error) : refuseBundle(error)));

function abandonProcess(error: Error): void {
  const turn = turns.getStore();
  if (turn?.isOpen) {
    turn.fail(error);
    turn.cutOff();
  }
  console.error(traceOf(error));
  quit();
}

function refuseBundle(error: unknown): void {
  toHost.add(["broken", traceOf(error)]);
  toHost.send();
  quit();
}

/** Follows once the project's modules have loaded. */
export function serve(manifest: Manifest, exported: Record<string, unknown>): void {
  requireAgreement(types.load(manifest, exported));
  process.off("uncaughtException", refuseBundle).off("unhandledRejection", refuseBundle);
  isLoaded = true;
  toHost.add(["ready"]);
  toHost.send();
  if (role === "turns") {
    serveTurns();
  } else {
    serveEffects();
  }
}
