/**
 * Raft itself, with no thread, clock, chance or I/O of its own. Messages, time and the ends of
 * syncs go in. Writes, messages and committed entries come out.
 */
package io.tenure.raft.core;
