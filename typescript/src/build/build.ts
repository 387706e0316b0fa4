import { existsSync, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { strToU8, zipSync } from "fflate";
import ts from "typescript";
import type { Manifest } from "../manifest.js";
import { bundle } from "./bundle.js";
import { Describer } from "./describe.js";
import { BuildProblem } from "./problem.js";
import { settingsOf } from "./project.js";
import type { Sites } from "./sites.js";

const LIBRARY = fileURLToPath(new URL("../index.d.ts", import.meta.url));

/** With this in every entry, the same source always gives the same file. */
const NO_TIME = new Date(2000, 0, 1);

/** Checks the project's types, and packs it into one file that a host can run. */
export async function build(folder: string, output: string): Promise<Manifest> {
  const entry = path.resolve(folder, settingsOf(folder).entry);
  const { manifest, sites } = describe(folder, entry);
  const files = {
    "META-INF/tenure/objects.json": strToU8(JSON.stringify(manifest)),
    "META-INF/tenure/objects.js": strToU8(await bundle(folder, entry, manifest, sites)),
  };
  replace(output, zipSync(files, { mtime: NO_TIME }));
  return manifest;
}

/** `tenure dev` may be watching the file. It must not find half of it, or a change that is none. */
function replace(file: string, content: Uint8Array): void {
  if (!existsSync(file) || !readFileSync(file).equals(content)) {
    const unfinished = `${file}.${process.pid}`;
    mkdirSync(path.dirname(file), { recursive: true });
    writeFileSync(unfinished, content);
    renameSync(unfinished, file);
  }
}

function describe(folder: string, entry: string): { manifest: Manifest; sites: Sites } {
  const { options, fileNames } = configurationIn(folder);
  if (!(options.strictNullChecks ?? options.strict ?? true)) {
    throw new BuildProblem('tsconfig.json needs "strict", since arguments are checked by type');
  }
  const declarations = fileNames.filter((name) => name.endsWith(".d.ts"));
  const program = ts.createProgram([entry, LIBRARY, ...declarations], { ...options, noEmit: true });
  report(ts.getPreEmitDiagnostics(program));
  const describer = new Describer(program, program.getSourceFile(LIBRARY)!);
  return { manifest: describer.manifestOf(program.getSourceFile(entry)!), sites: describer.sites };
}

function configurationIn(folder: string): ts.ParsedCommandLine {
  const parsed = ts.getParsedCommandLineOfConfigFile(
    path.join(folder, "tsconfig.json"),
    undefined,
    {
      ...ts.sys,
      onUnRecoverableConfigFileDiagnostic: (diagnostic) => report([diagnostic]),
    },
  )!;
  report(parsed.errors);
  return parsed;
}

function report(diagnostics: readonly ts.Diagnostic[]): void {
  if (diagnostics.length > 0) {
    throw new BuildProblem(ts.formatDiagnostics(diagnostics, ts.createCompilerHost({})).trimEnd());
  }
}
