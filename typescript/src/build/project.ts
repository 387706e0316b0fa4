import { readFileSync } from "node:fs";
import path from "node:path";

/** What the member "tenure" of a project's package.json may say. */
export interface Settings {
  /** The module that exports the object types. */
  entry: string;
  /** The `tenure` command, with which tests run their host. */
  command: string;
}

export function settingsOf(folder: string): Settings {
  // The decoder passes over a byte order mark, as npm does.
  const text = new TextDecoder().decode(readFileSync(path.join(folder, "package.json")));
  const { tenure } = JSON.parse(text) as { tenure?: Partial<Settings> };
  return { entry: "src/index.ts", command: "tenure", ...tenure };
}
