import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { onTestFinished } from "vitest";
import { build } from "../dist/build/build.js";

/** Builds a project whose entry module has this source, and knows the package as `t`. */
export async function buildFrom(
  source: string,
  files: Record<string, string> = {},
  options: object = {},
) {
  const folder = mkdtempSync(path.join(tmpdir(), "my project "));
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const settings = {
    extends: path.resolve("tsconfig.project.json"),
    compilerOptions: { types: [], ...options },
    include: ["src"],
  };
  for (const [name, text] of Object.entries({
    "package.json": "\ufeff{}",
    "tsconfig.json": JSON.stringify(settings),
    "src/index.ts": `import * as t from "tenure-objects";\n${source}`,
    ...files,
  })) {
    mkdirSync(path.dirname(path.join(folder, name)), { recursive: true });
    writeFileSync(path.join(folder, name), text);
  }
  const output = path.join(folder, "objects.zip");
  return { manifest: await build(folder, output), bytes: readFileSync(output), folder };
}

export const typeWith = (members: string) =>
  `export class A extends t.DurableObject { ${members} }`;
