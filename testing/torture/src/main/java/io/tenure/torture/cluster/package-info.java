/**
 * A cluster of real node processes, each behind a proxy and on a disk and a wall clock that can be
 * made to misbehave. It needs Linux and a C compiler, but not root.
 *
 * <p>One thread starts, stops and disturbs nodes. Any thread may ask about them.
 */
package io.tenure.torture.cluster;
