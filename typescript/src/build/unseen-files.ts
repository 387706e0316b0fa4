// A module may load a file in a way that esbuild cannot follow, as by another name for `require`.
// The build notes what Node could find so, and the worker refuses to go on without it.

import { existsSync, readdirSync, readFileSync } from "node:fs";
import { isBuiltin } from "node:module";
import path from "node:path";
import type { Metafile } from "esbuild";
import type { UnseenFiles } from "../worker/missing-files.js";

/** Any mention but a call with a literal name. A false match costs only room in the bundle. */
const UNSEEN_REQUIRE = /\bcreateRequire\b|\beval\(|\.require\b|\brequire\b(?!\(["'][^"']*["']\))/;

const PACKAGE = /^(.*\/)?node_modules\/(@[^/]+\/)?[^/]+/;

/** @param modules the bundled files, by their paths from the project's folder */
export function unseenFiles(project: string, modules: string[]): UnseenFiles {
  const folders = modules
    .filter((name) => /\.[cm]?js$/.test(name) && existsSync(path.join(project, name)))
    .filter((name) => UNSEEN_REQUIRE.test(readFileSync(path.join(project, name), "utf8")))
    .map((name) => path.posix.dirname(name));
  const roots = new Set(folders.map((folder) => PACKAGE.exec(folder)?.[0] ?? folder));
  return {
    folders: [...new Set(folders)].sort(),
    files: [...roots].flatMap((root) => modulesBelow(project, root)).sort(),
    packages: [
      ...new Set([...roots].flatMap((root) => packagesFrom(path.join(project, root)))),
    ].sort(),
  };
}

/**
 * The packages that some module plainly requires, with their files. A name that stands for several
 * versions is left out. One that the build did not find has no file.
 */
export function requiredPackages(inputs: Metafile["inputs"]): [string, string | undefined][] {
  const files = new Map<string, Set<string | undefined>>();
  for (const each of Object.values(inputs).flatMap((input) => input.imports)) {
    const name = each.original ?? each.path;
    if (each.kind === "require-call" && /^[@\w]/.test(name) && !isBuiltin(name)) {
      files.set(name, (files.get(name) ?? new Set()).add(each.external ? undefined : each.path));
    }
  }
  return [...files].filter(([, all]) => all.size === 1).map(([name, [file]]) => [name, file]);
}

function packagesFrom(folder: string): string[] {
  const namesIn = (parent: string) => (existsSync(parent) ? readdirSync(parent) : []);
  const modules = path.join(folder, "node_modules");
  const here = namesIn(modules).flatMap((name) =>
    name.startsWith("@") ? namesIn(path.join(modules, name)).map((it) => `${name}/${it}`) : [name],
  );
  return path.dirname(folder) === folder ? here : [...here, ...packagesFrom(path.dirname(folder))];
}

function modulesBelow(project: string, folder: string): string[] {
  return readdirSync(path.join(project, folder), { withFileTypes: true })
    .filter(({ name }) => !/^(\.|node_modules$|package\.json$)/.test(name))
    .flatMap((entry) => {
      const name = path.posix.join(folder, entry.name);
      return entry.isDirectory() ? modulesBelow(project, name) : [name];
    })
    .filter((name) => /\.(c?js|json)$/.test(name));
}
