// The build reads these from the source. When they run they leave marks, by which a worker checks
// that the build has missed none.

import { mark } from "./worker/marks.js";

/** Marks a method that changes nothing. It answers `GET` too, and fails if it tries to write. */
export function readOnly(...decorated: unknown[]): void {
  mark(decorated, { isReadOnly: true });
}

/** Gives a class another type name than that made from its own, so that it can be renamed. */
export function typeName(name: string): (...decorated: unknown[]) => void {
  return (...decorated) => mark(decorated, { typeName: name });
}

/**
 * Marks a class that keeps state in plain fields, as many libraries do, or that leaves timers running.
 * Each timer then runs as a turn, and turns wait for state that is not in memory.
 *
 * The instance is still replaced when the object sleeps or changes its owner, and after a run that is
 * thrown away. Its timers end with it.
 *
 * @param options `resumesSockets` says that a new instance can serve the raw sockets of an earlier
 *   one, from `openSockets()` and their attachments. Otherwise they close with the instance
 */
export function keepsInstance(options?: {
  resumesSockets?: boolean;
}): (...decorated: unknown[]) => void {
  const keeps = { resumesSockets: options?.resumesSockets ?? false };
  return (...decorated) => mark(decorated, { keepsInstance: keeps });
}

/** Marks a method that only other objects may call or send to. Its overrides are internal too. */
export function internal(...decorated: unknown[]): void {
  mark(decorated, { isInternal: true });
}

/**
 * Opens `onRequest` to anybody, without a token and from any page. It must judge each request itself.
 *
 * @param paths such as "/webhook". One that ends in a slash and a star stands for all below it
 * @param options `creates` lets such a request reach an object that does not exist yet. Anybody can
 *   then make the cluster store new names
 */
export function publicPaths(
  paths: readonly string[],
  options?: { creates?: boolean },
): (...decorated: unknown[]) => void {
  return (...decorated) =>
    mark(decorated, { publicPaths: paths, publicCreates: options?.creates ?? false });
}
