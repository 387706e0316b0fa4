import { realpathSync } from "node:fs";
import type * as esbuild from "esbuild";
import type ts from "typescript";

/** The calls whose types the worker must know. Each gets a number, as worker/sites.ts explains. */
export class Sites {
  readonly #numbers = new Map<ts.CallExpression, number>();

  numberOf(call: ts.CallExpression): number {
    this.#numbers.set(call, this.#numbers.get(call) ?? this.#numbers.size);
    return this.#numbers.get(call)!;
  }

  /** Gives the bundler the source that was checked, with each of these calls wrapped. */
  marking(): esbuild.Plugin {
    const sources = new Set([...this.#numbers.keys()].map((call) => call.getSourceFile()));
    const byPath = new Map([...sources].map((source) => [realpathSync(source.fileName), source]));
    return {
      name: "sites",
      setup: (build) =>
        build.onLoad({ filter: /./, namespace: "file" }, ({ path }) => {
          const source = byPath.get(realpathSync(path));
          return source && { contents: this.#marked(source), loader: "default" };
        }),
    };
  }

  #marked(source: ts.SourceFile): string {
    const insertions = [...this.#numbers]
      .filter(([call]) => call.getSourceFile() === source)
      .flatMap(([call, number]) => [
        { at: call.getStart(), rank: -call.end, text: ` TENURE_SITE(${number}, ` },
        { at: call.end, rank: -Number.MAX_SAFE_INTEGER, text: ")" },
      ])
      .sort((one, other) => one.at - other.at || one.rank - other.rank);
    const pieces = insertions.map(
      ({ at, text }, index) => source.text.slice(insertions[index - 1]?.at ?? 0, at) + text,
    );
    return pieces.join("") + source.text.slice(insertions.at(-1)!.at);
  }
}
