/**
 * Yjs documents as objects: the built-in type {@link io.tenure.yjs.Yjs}, Yjs's binary format, and
 * the awareness protocol. Nothing here does I/O, and each instance belongs to one thread.
 *
 * <p>Yjs numbers everything that a client inserts with that client's id and a rising clock. An
 * update is a set of such numbered pieces, called structs, and a set of ranges that were deleted.
 * Two updates merge by union. Only clients work out what text or tree the structs amount to.
 */
package io.tenure.yjs;
