// The build reads these from the source, so they do nothing when they run. Each fits both kinds of
// decorator that TypeScript has.

/** Marks a method that changes nothing. It answers `GET` too, and fails if it tries to write. */
export function readOnly(..._decorated: unknown[]): void {}

/** Gives a class another type name than that made from its own, so that it can be renamed. */
export function typeName(_name: string): (..._decorated: unknown[]) => void {
  return () => {};
}
