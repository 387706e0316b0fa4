import ts from "typescript";

/**
 * The calls in some code, and in all the project's declarations that it names, however indirectly.
 * The search does not enter the other calls that are given.
 */
export function callsReachedFrom(
  start: ts.Node,
  others: readonly ts.Node[],
  checker: ts.TypeChecker,
): Set<ts.CallExpression> {
  const calls = new Set<ts.CallExpression>();
  const declarations = new Set([start]);
  const visit = (node: ts.Node): void => {
    if (ts.isTypeNode(node) || (node !== start && others.includes(node))) {
      return;
    } else if (ts.isCallExpression(node)) {
      calls.add(node);
    } else if (ts.isIdentifier(node) || ts.isPrivateIdentifier(node)) {
      declarationsNamedBy(node, checker).forEach((it) => declarations.add(it));
    }
    ts.forEachChild(node, visit);
  };
  // A set's iteration also covers what is added meanwhile.
  declarations.forEach((it) => visit(it));
  return calls;
}

function declarationsNamedBy(name: ts.Node, checker: ts.TypeChecker): ts.Declaration[] {
  const symbol = ts.isShorthandPropertyAssignment(name.parent)
    ? checker.getShorthandAssignmentValueSymbol(name.parent)
    : checker.getSymbolAtLocation(name);
  const isAlias = symbol && symbol.flags & ts.SymbolFlags.Alias;
  const declarations = (isAlias ? checker.getAliasedSymbol(symbol) : symbol)?.declarations ?? [];
  return declarations.filter((it) => !ts.isSourceFile(it) && !it.getSourceFile().isDeclarationFile);
}
