/**
 * Puts a workload on the wire. A {@link io.tenure.bench.drive.Run} takes the calling thread through
 * the phases, and a few <em>lanes</em> do the work.
 *
 * <p>A lane is one event loop with its own connections, sockets, calls and tally, which no other
 * thread touches. Lanes share only the ledgers and the figures of the progress line.
 */
package io.tenure.bench.drive;
