import ts from "typescript";

const INTEGER = "-?\\d+";
const NUMBER = `${INTEGER}(\\.\\d+)?(e[+-]\\d+)?`;
const ANY_CHARACTER = "[\\s\\S]";

/** A regular expression for the keys of an index signature. Undefined if it takes every string. */
export function keyPatternOf(key: ts.Type): string | undefined {
  if (key.isIntersection()) {
    return key.types.map(keyPatternOf).find((pattern) => pattern !== undefined);
  } else if (key.flags & ts.TypeFlags.Number) {
    return `^${NUMBER}$`;
  } else if (!(key.flags & ts.TypeFlags.TemplateLiteral)) {
    return undefined;
  }
  const { texts, types } = key as ts.TemplateLiteralType;
  const [start, ...following] = texts.map(literalPattern);
  const rest = following.map(
    (text, i) => gapPatternOf(types[i]!, text, i === types.length - 1) + text,
  );
  return `^${start}${rest.join("")}$`;
}

export function literalPattern(text: string): string {
  return text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
}

/** As in TypeScript, a gap ends where the next text first occurs. So matching takes linear time. */
function gapPatternOf(type: ts.Type, next: string, isLast: boolean): string {
  if (type.flags & (ts.TypeFlags.Number | ts.TypeFlags.BigInt)) {
    const number = type.flags & ts.TypeFlags.Number ? NUMBER : INTEGER;
    return next || isLast ? number : "\\d";
  } else if (isLast) {
    return `${ANY_CHARACTER}*`;
  }
  return next ? `(?:(?!${next})${ANY_CHARACTER})*` : ANY_CHARACTER;
}
