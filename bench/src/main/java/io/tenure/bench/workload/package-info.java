/**
 * What a run asks for: its settings, its objects and sockets, and the schedule of its requests. All
 * of it follows from the settings and a seed, with no I/O but the reading of a workload's file.
 *
 * <p>A {@link io.tenure.bench.workload.Schedule} belongs to one thread. The rest is immutable.
 */
package io.tenure.bench.workload;
