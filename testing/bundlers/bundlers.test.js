// Usage: EDGES=URL TENURE_TOKEN=… node bundlers.test.js
// Each bundle runs in a folder of its own, where it can find no package that it does not contain.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import commonjs from "@rollup/plugin-commonjs";
import { nodeResolve } from "@rollup/plugin-node-resolve";
import * as esbuild from "esbuild";
import { rollup } from "rollup";
import * as vite from "vite";
import webpack from "webpack";

const { EDGES, TENURE_TOKEN } = process.env;
const APP = fileURLToPath(new URL("app.js", import.meta.url));

/** Each writes app.js, and any further chunks, into the folder. */
const BUNDLERS = {
  async esbuild(outdir, platform, format) {
    const options = { entryPoints: [APP], bundle: true, minify: true, outdir, platform, format };
    assert.deepEqual((await esbuild.build(options)).warnings, []);
  },

  async webpack(path, platform, format) {
    const stats = await promisify(webpack)({
      mode: "production",
      entry: APP,
      target: platform === "node" ? "node20" : "web",
      experiments: { outputModule: format === "esm" },
      output: { path, filename: "app.js", module: format === "esm" },
    });
    assert.deepEqual(stats.toJson().errors, []);
  },

  async rollup(dir, platform, format) {
    const isNode = platform === "node";
    const resolve = nodeResolve({ browser: !isNode, preferBuiltins: isNode });
    const bundle = await rollup({ input: APP, plugins: [resolve, commonjs()] });
    await bundle.write({ dir, format });
  },

  async vite(outDir, platform, format) {
    const output = { format, entryFileNames: "app.js", chunkFileNames: "[name].js" };
    const entry = platform === "node" ? { ssr: APP } : { lib: { entry: APP, formats: ["es"] } };
    await vite.build({
      configFile: false,
      logLevel: "error",
      ssr: { noExternal: true },
      build: { ...entry, outDir, rollupOptions: { output } },
    });
  },
};

for (const [name, bundle] of Object.entries(BUNDLERS)) {
  for (const [platform, format] of [
    ["node", "esm"],
    ["node", "cjs"],
    ["browser", "esm"],
  ]) {
    test(`the client calls and subscribes after ${name} has made ${format} for ${platform}`, async (t) => {
      const folder = mkdtempSync(join(tmpdir(), "tenure-bundle-"));
      t.after(() => rmSync(folder, { recursive: true }));
      await bundle(folder, platform, format);
      const type = format === "esm" ? "module" : "commonjs";
      writeFileSync(join(folder, "package.json"), JSON.stringify({ type }));

      // A browser has a WebSocket of its own, and Node 20 has none.
      const webSocket =
        platform === "browser" ? "--experimental-websocket" : "--no-experimental-websocket";
      const command = [webSocket, "app.js", EDGES.split(",")[0], TENURE_TOKEN, randomUUID()];
      const said = execFileSync(process.execPath, command, {
        cwd: folder,
        encoding: "utf8",
        timeout: 60_000,
      });

      assert.equal(said.trim(), "heard undefined");
    });
  }
}
