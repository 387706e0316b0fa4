import { DurableObject, effect } from "tenure-objects";

declare const process: { ppid: number; kill(pid: number, signal: string): void };

/** Kills the JVM of its own host, unless `how` is something else. */
function harm(how: string) {
  if (how === "crash") {
    process.kill(process.ppid, "SIGKILL");
    for (const end = Date.now() + 4000; Date.now() < end; );
  }
}

const harmful = effect("harm", harm);

export class Script extends DurableObject {
  write({ how }: { how: string }) {
    harm(how);
  }

  effect({ how }: { how: string }) {
    this.startEffect(harmful, how);
  }
}
