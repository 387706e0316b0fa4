// A package may catch the failure to load one of its files or another package, and
// compute something else than under Node.

import Module from "node:module";
import path from "node:path";
import { Violation } from "../errors.js";

/** The folders of the modules that may load what esbuild has not seen, and their packages' files. */
export interface UnseenFiles {
  folders: string[];
  files: string[];
  /** The names of the packages that Node would find from those folders. */
  packages: string[];
}

/** The build puts the value in place of this name. */
declare const TENURE_UNSEEN_FILES: UnseenFiles;

/** What Node tries after a required name. */
export const ENDINGS = ["", ".js", ".json", "/index.js", "/index.json"];

const bundled = new Map<unknown, (() => unknown) | undefined>();

/**
 * Lets any `require` find a package that the bundle has, and not only those that esbuild saw.
 * Without `load`, the name is missing under Node too.
 */
export function offer(name: string, load?: () => unknown): void {
  bundled.set(name, load);
}

/** `stop` must end the process, since the package may remember that the file was missing. */
export function watchForMissingFiles(stop: (error: Violation) => void): void {
  Module.prototype.require = new Proxy(Module.prototype.require, {
    apply(load, module, [name]: unknown[]): unknown {
      const offered = bundled.get(name);
      if (offered) {
        return offered();
      }
      try {
        return Reflect.apply(load, module, [name]);
      } catch (error) {
        const file = typeof name === "string" && name.startsWith(".") && fileFor(name);
        if (file) {
          const why = "since the build cannot see how its package loads it; import it yourself";
          stop(new Violation(`${file} is not in the bundle, ${why}`));
        } else if (typeof name === "string" && !bundled.has(name) && isInstalled(name)) {
          const advice = `put require(${JSON.stringify(name)}) into one of your modules`;
          stop(new Violation(`the build cannot see how a package loads ${name}; ${advice}`));
        }
        throw error;
      }
    },
  });
}

function isInstalled(name: string): boolean {
  return TENURE_UNSEEN_FILES.packages.some((each) => `${name}/`.startsWith(`${each}/`));
}

function fileFor(name: string): string | undefined {
  const { folders, files } = TENURE_UNSEEN_FILES;
  return folders
    .flatMap((folder) => ENDINGS.map((ending) => path.posix.join(folder, name + ending)))
    .find((file) => files.includes(file));
}
