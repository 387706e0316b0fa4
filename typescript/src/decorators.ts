// The build reads these from the source, so they do nothing when they run. Each fits both kinds of
// decorator that TypeScript has.

/** Marks a method that changes nothing. It answers `GET` too, and fails if it tries to write. */
export function readOnly(..._decorated: unknown[]): void {}

/** Gives a class another type name than that made from its own, so that it can be renamed. */
export function typeName(_name: string): (..._decorated: unknown[]) => void {
  return () => {};
}

/** Marks a method that only other objects may call or send to. Its overrides are internal too. */
export function internal(..._decorated: unknown[]): void {}

/**
 * Opens `onRequest` to anybody, without a token and from any page. It must judge each request itself.
 *
 * @param _paths such as "/webhook". One that ends in a slash and a star stands for all below it
 * @param _options `creates` lets such a request reach an object that does not exist yet. Anybody can
 *   then make the cluster store new names
 */
export function publicPaths(
  _paths: readonly string[],
  _options?: { creates?: boolean },
): (..._decorated: unknown[]) => void {
  return () => {};
}
