import { spawnSync } from "node:child_process";
import { closeSync, openSync, rmSync, writeFileSync } from "node:fs";
import { devNull } from "node:os";
import path from "node:path";
import { unzipSync } from "fflate";
import { expect, test } from "vitest";
import { buildFrom, typeWith } from "./project.js";

/** What a worker says once it has loaded the project. It then finds its pipe empty, and ends. */
async function load(...project: Parameters<typeof buildFrom>): Promise<string> {
  const { bytes, folder } = await buildFrom(...project);
  // A host has only the bundle.
  rmSync(path.join(folder, "node_modules"), { recursive: true, force: true });
  const file = path.join(folder, "objects.cjs");
  writeFileSync(file, unzipSync(bytes)["META-INF/tenure/objects.js"]!);
  const nothing = openSync(devNull, "r");
  const { output } = spawnSync(process.execPath, [file, "turns", String(process.pid)], {
    stdio: ["ignore", "inherit", "inherit", nothing, "pipe"],
  });
  closeSync(nothing);
  const lengthsBytes = 12;
  return output[4]!.subarray(lengthsBytes).toString();
}

/** The class A, whose base has these members but declares only `take`. */
const hiding = (members: string) => `
  class Real extends t.DurableObject { ${members} }
  const Base = Real as unknown as new () => t.DurableObject & { take(): void };
  export class A extends Base {}`;

test("hooks below and inside mixins are in the manifest", async () => {
  const source = `
    type Class = abstract new (...args: any[]) => t.DurableObject;
    function Timed<B extends Class>(base: B) { abstract class M extends base { override onAlarm() {} } return M }
    function Named<B extends Class>(base: B) { abstract class M extends base { @t.internal rename() {} } return M }
    class Base extends t.DurableObject {
      protected override onConnect() {}
      @t.publicPaths(["/hook"]) protected override onRequest() { return null as never }
    }
    export class A extends Named(Timed(Base)) {}`;

  expect((await buildFrom(source)).manifest.types["a"]).toMatchObject({
    hooks: { onAlarm: true, onConnect: true, onRequest: true },
    publicPaths: ["/hook"],
  });
  expect(await load(source)).toBe("ready");
});

test.for([
  [hiding("@t.internal take() {}"), "that take is @internal"],
  [
    hiding("@((_: unknown, __: unknown) => () => {}) @t.internal take() {}"),
    "that take is @internal",
  ],
  [hiding("@t.readOnly take() {}"), "whether take is @readOnly"],
  [hiding("override onConnect() {}"), "that it has onConnect"],
  [`${typeWith("")} export const B = A;`, "'a' and 'b' are one class"],
  [
    `@t.typeName("old") class Real extends t.DurableObject {} export const A = Real;`,
    '@typeName("old")',
  ],
  [
    `class Open extends t.DurableObject { @t.publicPaths(["/*"]) override onRequest() { return null as never } }
     class Closed extends Open { override onRequest() { return null as never } }
     export class A extends (Closed as typeof Open) {}`,
    "which @publicPaths",
  ],
] as const)("%s differs from its manifest, and does not load", async ([source, why]) => {
  expect(await load(source)).toContain(why);
});

test("experimental decorators are compared too", async () => {
  const options = { experimentalDecorators: true };

  expect(await load(hiding("@t.internal take() {}"), {}, options)).toContain("is @internal");
  expect(await load(`@t.typeName("b") ${typeWith("@t.readOnly get() {}")}`, {}, options)).toBe(
    "ready",
  );
});

test("modules that import each other load beside a top-level await", async () => {
  const module = (name: string, other: string) => `
    import { DurableObject } from "tenure-objects";
    import { fee } from "./fee";
    import { ${other} } from "./${other}";
    export class ${name} extends DurableObject { get(): string { return ${other}.name + fee } }`;

  expect(
    await load(`export { A } from "./A";`, {
      "src/fee.ts": "export const fee = await Promise.resolve(3);",
      "src/A.ts": module("A", "B"),
      "src/B.ts": module("B", "A"),
    }),
  ).toBe("ready");
});

test("each module is as strict as under Node, and a sloppy one finds its dependencies", async () => {
  const isStrict = "(function () { return this === undefined })()";
  const source = `import { facts } from "old"; ${typeWith("")}
    throw JSON.stringify([(function (this: unknown) { return this === undefined })(), ...await facts(1)]);`;

  expect(
    await load(source, {
      "node_modules/old/index.d.ts": "export function facts(n: number): Promise<unknown[]>;",
      "node_modules/old/strict.js": `"use strict"; module.exports = ${isStrict};`,
      "node_modules/old/words/en.js": "module.exports = 'yes';",
      "node_modules/old/late.mjs": "export const late = 7;",
      "node_modules/old/index.js": `#!/usr/bin/env node
        try { require("not-installed") } catch { optional = "missing" }
        exports.facts = async function (n) {
          n = 2;
          var language = ["en"].pop();
          return [${isStrict}, require("./strict"), arguments[0], optional, require("path").sep,
            require("./words/" + language + ".js"), (await import("./late.mjs")).late];
        };`,
    }),
  ).toContain('[true,false,true,2,"missing","/","yes",7]');
});

test.for([
  ["", "load", "node_modules/old/words/de.js is not in the bundle"],
  ['"use strict";', "load", "node_modules/old/words/de.js is not in the bundle"],
  ["", "require", "missing,ja"],
  ['"use strict";', "require", "missing,ja"],
] as const)(
  "%s a package's %s() finds its file, or nothing loads",
  async ([mode, loader, said]) => {
    const source = `import { word } from "old"; ${typeWith("")} throw ["fr", "de"].map(word).join();`;

    expect(
      await load(source, {
        "node_modules/old/index.d.ts": "export function word(language: string): string;",
        "node_modules/old/words/de.js": "module.exports = 'ja';",
        "node_modules/old/index.js": `${mode}
        exports.word = function (language) {
          var load = require;
          try { return ${loader}("./words/" + language) } catch { return "missing" }
        };`,
      }),
    ).toContain(said);
  },
);

test.for([
  ["", "", 'put require("@big/long") into one of your modules'],
  ['"use strict";', "", 'put require("@big/long") into one of your modules'],
  ["", 'require("@big/long");', "missing,exact"],
  ['"use strict";', 'require("@big/long");', "missing,exact"],
] as const)(
  "%s %s a hidden require finds another package, or nothing loads",
  async ([mode, own, said]) => {
    const source = `import { found } from "old"; declare function require(name: string): unknown;
    ${own} ${typeWith("")} throw found.join();`;

    expect(
      await load(source, {
        "node_modules/@big/long/index.js": "module.exports = 'exact';",
        "node_modules/old/index.d.ts": "export const found: string[];",
        "node_modules/old/index.js": `${mode}
        var load = require;
        exports.found = ["absent", "@big/long"].map(function (name) {
          try { return load(name) } catch { return "missing" }
        });`,
      }),
    ).toContain(said);
  },
);

test("a require that is hidden in eval() is noticed too", async () => {
  expect(
    await load(`import "old"; ${typeWith("")}`, {
      "node_modules/long/index.js": "",
      "node_modules/old/index.d.ts": "",
      "node_modules/old/index.js": `try { eval("quire".replace(/^/, "re"))("long") } catch {}`,
    }),
  ).toContain('put require("long")');
});
