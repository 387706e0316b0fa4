interface NodeGlobals {
  process?: { getBuiltinModule?(name: string): unknown };
  require?(name: string): unknown;
}

/** Only its type is looked at, which is "undefined" in an ES module unless a bundler defines it. */
declare const require: unknown;

let loading: Promise<typeof WebSocket> | undefined;

/** The platform's WebSocket. Node has had one only since version 22, and before that it is ws. */
export async function webSocketClass(): Promise<typeof WebSocket> {
  return globalThis.WebSocket ?? (loading ??= loadWs());
}

/**
 * ws is CommonJS. In an ES module that esbuild or one of its kin has bundled, ws gets Node's own
 * modules from a global `require`, which Node lacks. So it is lent one while it loads.
 */
async function loadWs(): Promise<typeof WebSocket> {
  const globals = globalThis as NodeGlobals;
  const needsRequire = typeof require === "function" && globals.require === undefined;
  if (needsRequire) {
    globals.require = requireBuiltIn;
  }
  try {
    return (await import("ws")).default as unknown as typeof WebSocket;
  } finally {
    if (needsRequire) {
      delete globals.require;
    }
  }
}

/** ws also asks for optional packages, and expects an exception if they are missing. */
function requireBuiltIn(name: string): unknown {
  const module = (globalThis as NodeGlobals).process?.getBuiltinModule?.(name);
  if (module === undefined) {
    throw new Error(`ws needs "${name}"; use Node 20.16 or later, or leave ws out of the bundle`);
  }
  return module;
}
