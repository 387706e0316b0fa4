// Node tells an async hook of most work as it starts, but not of these two kinds: the engine compiles
// WebAssembly by itself, and a stream of zlib uses one handle for all its writes.

import { Gzip } from "node:zlib";

const COMPILERS = ["compile", "instantiate", "compileStreaming", "instantiateStreaming"];

type Call = (...args: unknown[]) => unknown;

let underWay = 0;

export function isUnreportedWorkUnderWay(): boolean {
  return underWay > 0;
}

/** Has to precede the project's modules. */
export function countUnreportedWork(): void {
  for (const name of COMPILERS) {
    replace(Reflect.get(globalThis, "WebAssembly") as object, name, (compile, args) => {
      const compiling = compile(...args) as Promise<unknown>;
      underWay++;
      return compiling.finally(() => underWay--);
    });
  }
  replace(definerOf(Gzip.prototype, "_transform"), "_transform", function (transform, args) {
    const [chunk, encoding, done] = args as [unknown, unknown, Call];
    let isCounted = true;
    const end = () => {
      underWay -= Number(isCounted);
      isCounted = false;
      this.off("close", end);
    };
    underWay++;
    // A write that fails closes the stream, and never calls back.
    this.on("close", end);
    return transform(chunk, encoding, (...results: unknown[]) => (end(), done(...results)));
  });
}

/** All kinds of zlib's streams share it. */
function definerOf(object: object, name: string): object {
  return Object.hasOwn(object, name)
    ? object
    : definerOf(Object.getPrototypeOf(object) as object, name);
}

function replace(
  holder: object,
  name: string,
  by: (this: NodeJS.EventEmitter, original: Call, args: unknown[]) => unknown,
): void {
  const apply = (original: Call, self: NodeJS.EventEmitter, args: unknown[]) =>
    by.call(self, original.bind(self), args);
  Reflect.set(holder, name, new Proxy(Reflect.get(holder, name) as Call, { apply }));
}
