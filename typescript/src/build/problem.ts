import path from "node:path";
import type ts from "typescript";

/** Something that the project's author has to mend. The message says what, and where. */
export class BuildProblem extends Error {
  static at(node: ts.Node, message: string): BuildProblem {
    const file = node.getSourceFile();
    const { line, character } = file.getLineAndCharacterOfPosition(node.getStart());
    const place = `${path.relative(".", file.fileName)}:${line + 1}:${character + 1}`;
    return new BuildProblem(`${place}: ${message}`);
  }
}
