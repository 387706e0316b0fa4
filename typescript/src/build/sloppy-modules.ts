// A bundle is strict as a whole, but Node runs a CommonJS module in sloppy mode unless that asks for
// strict, and some compute other results there. So such a module goes into the bundle as text, and is
// compiled by itself when it is first required.

import { readFileSync } from "node:fs";
import path from "node:path";
import type * as esbuild from "esbuild";
import ts from "typescript";

type Imports = esbuild.Metafile["inputs"][string]["imports"];

/** Takes the place of the keyword in `import(…)`. It is as long, so that traces keep their columns. */
const IMPORT = "$mport";

/** @param inputs what an earlier build of the same project has found in each file */
export function sloppyModules(folder: string, inputs: esbuild.Metafile["inputs"]): esbuild.Plugin {
  return {
    name: "sloppy-modules",
    setup(build) {
      build.onLoad({ filter: /\.c?js$/, namespace: "file" }, ({ path: file }) => {
        const name = path.relative(folder, file).replaceAll(path.sep, "/");
        const input = inputs[name];
        if (input === undefined || input.format === "esm") {
          return undefined;
        }
        const source = ts.createSourceFile(
          name,
          readFileSync(file, "utf8"),
          ts.ScriptTarget.Latest,
        );
        return isStrict(source) ? undefined : { contents: wrapperOf(source, input.imports) };
      });
    },
  };
}

function isStrict({ statements: [first] }: ts.SourceFile): boolean {
  const directive = first && ts.isExpressionStatement(first) ? first.expression : undefined;
  return (
    directive !== undefined && ts.isStringLiteral(directive) && directive.text === "use strict"
  );
}

function wrapperOf(source: ts.SourceFile, imports: Imports): string {
  // A pattern is listed as neither kind, and so counts as both.
  const dynamic = imports.filter((each) => each.kind !== "require-call");
  const required = imports.filter((each) => each.kind !== "dynamic-import");
  const compiled = [
    dynamic.length > 0 ? withoutImportKeywords(source) : source.text,
    ["exports", "module", "__filename", "__dirname", "require", IMPORT],
    { filename: path.posix.join("/app", source.fileName) },
  ];
  return `require("node:vm").compileFunction(...${JSON.stringify(compiled)}).call(
    exports, exports, module, __filename, __dirname,
    Object.assign(${loaderOf("require", required)}, require),
    ${loaderOf("import", dynamic)});`;
}

/** A function that names each dependency in the way in which esbuild finds and bundles it. */
function loaderOf(load: "require" | "import", imports: Imports): string {
  const cases = imports.map(({ path: resolved, original = resolved }) => {
    // A name that is put together, as in require("./locale/" + name), is listed as a pattern.
    const [start = "", ...rest] = original.split(/\*\*\/\*|\*/);
    const end = rest.at(-1);
    const [first, last] = [JSON.stringify(start), JSON.stringify(end)];
    return end === undefined
      ? `if (name === ${first}) return ${load === "import" ? "await " : ""}${load}(${first});`
      : `if (name.startsWith(${first}) && name.endsWith(${last}))
          return ${load}(${first} + name.slice(${start.length}, name.length - ${end.length}) + ${last});`;
  });
  // Exact names sort first. Within a `try`, esbuild lets an optional dependency be missing.
  return `${load === "import" ? "async " : ""}(name) => {
    try { ${[...new Set(cases)].sort().join("\n")} return ${load}(name); } catch (error) { throw error; }
  }`;
}

function withoutImportKeywords(source: ts.SourceFile): string {
  let { text } = source;
  const visit = (node: ts.Node): void => {
    if (node.kind === ts.SyntaxKind.ImportKeyword) {
      text = text.slice(0, node.end - IMPORT.length) + IMPORT + text.slice(node.end);
    }
    ts.forEachChild(node, visit);
  };
  visit(source);
  return text;
}
