// Compiles the TypeScript client into the page's one copy of it. That copy is committed, so that
// ./tenure dev needs no Node. With --check, this fails if the copy is out of date.
import { readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

const copy = new URL("../web/tenure-client.js", import.meta.url);
const [{ text }] = buildSync({
  absWorkingDir: fileURLToPath(new URL("../../../clients/typescript", import.meta.url)),
  entryPoints: ["src/index.ts"],
  bundle: true,
  format: "esm",
  external: ["ws"],
  banner: { js: '// Generated from clients/typescript by "npm run bundle" in ../web-tests.' },
  write: false,
}).outputFiles;

if (!process.argv.includes("--check")) {
  writeFileSync(copy, text);
} else if (readFileSync(copy, "utf8") !== text) {
  console.error('The page\'s client is out of date. Run "npm run bundle" in this folder.');
  process.exit(1);
}
