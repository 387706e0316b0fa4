#!/usr/bin/env node
import path from "node:path";
import { build } from "./build.js";
import { BuildProblem } from "./problem.js";

const OUTPUT = "dist/objects.zip";

const [command, folder = ".", ...excess] = process.argv.slice(2);
if (command !== "build" || excess.length > 0) {
  console.error(`Usage: tenure-objects build [FOLDER]\n\nChecks a project, and writes ${OUTPUT}.`);
  process.exit(2);
}
try {
  const output = path.join(folder, OUTPUT);
  const { types } = await build(path.resolve(folder), output);
  console.log(`Built ${output}, with the types ${Object.keys(types).sort().join(", ")}.`);
} catch (error) {
  const isExpected = error instanceof BuildProblem || (error as NodeJS.ErrnoException).syscall;
  console.error(isExpected ? (error as Error).message : error);
  process.exitCode = 1;
}
