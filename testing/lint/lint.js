// Usage: node lint.js [FOLDER]
// Lints the folder, or else the whole repository, but for exempt-files and what Git ignores.
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";

const here = (name) => fileURLToPath(new URL(name, import.meta.url));
const exempt = readFileSync(here("exempt-files"), "utf8")
  .split("\n")
  .filter((line) => line !== "" && !line.startsWith("#"));
const ignored = ["node_modules", "target", "dist", ...exempt];

const { status } = spawnSync(
  here("node_modules/.bin/oxlint"),
  [`--config=${here("oxlint.json")}`, ...ignored.map((path) => `--ignore-pattern=${path}`)],
  { cwd: process.argv[2] ?? here("../.."), stdio: "inherit" },
);
process.exit(status ?? 1);
