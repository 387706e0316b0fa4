import { realpathSync } from "node:fs";
import { isBuiltin } from "node:module";
import path from "node:path";
import { fileURLToPath } from "node:url";
import * as esbuild from "esbuild";
import type { Manifest } from "../manifest.js";
import { ENDINGS } from "../worker/missing-files.js";
import { BuildProblem } from "./problem.js";
import type { Sites } from "./sites.js";
import { sloppyModules } from "./sloppy-modules.js";
import { requiredPackages, unseenFiles } from "./unseen-files.js";

const ourFile = (name: string) => fileURLToPath(new URL(`../${name}`, import.meta.url));

/**
 * The host runs the bundle as a script, which cannot import, while only a module may await at its top
 * level. So the bundle is made as a module without imports, and is then wrapped in a function.
 */
const builtInsByRequire: esbuild.Plugin = {
  name: "built-ins-by-require",
  setup(build) {
    build.onResolve({ filter: /^[\w:/]+$/ }, ({ path: name, kind }) => {
      if (!isBuiltin(name)) {
        return undefined;
      }
      return kind === "require-call"
        ? { path: name, external: true }
        : { path: name, namespace: "built-in" };
    });
    build.onLoad({ filter: /./, namespace: "built-in" }, ({ path: name }) => ({
      contents: `module.exports = require(${JSON.stringify(name)});`,
    }));
  },
};

/** For `require("./words/" + name)`, esbuild bundles the folder, but looks only for the exact name. */
function withNodesEndings(script: string): string {
  return script.replace(
    /^(var __glob = \((\w+)\) => \((\w+)\) => \{\s+var \w+ = )\2\[\3\]/m,
    `$1${JSON.stringify(ENDINGS)}.map((ending) => $2[$3 + ending]).find(Boolean)`,
  );
}

/** A module that offers the bundle's packages to a `require` that esbuild cannot follow. */
function offers(project: string, inputs: esbuild.Metafile["inputs"]): esbuild.Plugin {
  const lines = requiredPackages(inputs).map(([name, file]) => {
    const load = file && `() => require(${JSON.stringify(path.join(project, file))})`;
    return `offer(${JSON.stringify(name)}, ${load});`;
  });
  const contents = `import { offer } from ${JSON.stringify(ourFile("worker/missing-files.js"))};
    ${lines.join("\n")}`;
  return {
    name: "offers",
    setup(build) {
      build.onResolve({ filter: /^tenure:offers$/ }, () => ({ path: "all", namespace: "offers" }));
      build.onLoad({ filter: /./, namespace: "offers" }, () => ({ contents, resolveDir: project }));
    },
  };
}

/** One script with the project's code, its packages, the worker and a source map. */
export async function bundle(
  folder: string,
  entry: string,
  manifest: Manifest,
  sites: Sites,
): Promise<string> {
  const start = `
    import { serve } from ${JSON.stringify(ourFile("worker/main.js"))};
    import * as exported from ${JSON.stringify(entry)};
    serve(JSON.parse(${JSON.stringify(JSON.stringify(manifest))}), exported);`;
  try {
    const options = {
      stdin: { contents: start, resolveDir: folder },
      absWorkingDir: folder,
      outfile: path.join(folder, "objects.js"),
      write: false,
      bundle: true,
      platform: "node",
      target: "node20",
      format: "esm",
      // A package with a copy of its own would have other classes, and no turn.
      alias: { "tenure-objects": ourFile("index.js") },
      plugins: [builtInsByRequire],
      define: { "import.meta": '{"url":"file:///app/objects.js"}' },
      banner: { js: '(async () => { "use strict";' },
      footer: { js: "})();" },
      loader: { ".sql": "text", ".wasm": "binary" },
      keepNames: true,
      sourcemap: "inline",
      sourcesContent: false,
      logLevel: "silent",
    } satisfies esbuild.BuildOptions;
    const { metafile } = await esbuild.build({ ...options, sourcemap: false, metafile: true });
    const project = realpathSync(folder);
    const plugins = [
      ...options.plugins,
      sites.marking(),
      sloppyModules(project, metafile.inputs),
      offers(project, metafile.inputs),
    ];
    const stdin = { ...options.stdin, contents: `import "tenure:offers";${start}` };
    const theirs = Object.keys(metafile.inputs).filter(
      (name) => !path.join(project, name).startsWith(ourFile("")),
    );
    const unseen = JSON.stringify(unseenFiles(project, theirs));
    const define = { ...options.define, TENURE_UNSEEN_FILES: unseen };
    const { outputFiles, warnings } = await esbuild.build({ ...options, stdin, plugins, define });
    for (const warning of await esbuild.formatMessages(warnings, { kind: "warning" })) {
      console.warn(warning);
    }
    return withNodesEndings(outputFiles[0]!.text);
  } catch (error) {
    const { errors } = error as Partial<esbuild.BuildFailure>;
    if (errors === undefined) {
      throw error;
    }
    throw new BuildProblem((await esbuild.formatMessages(errors, { kind: "error" })).join(""));
  }
}
