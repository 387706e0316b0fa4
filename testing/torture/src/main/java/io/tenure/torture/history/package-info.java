/**
 * The record of a run: what clients sent and received, and what was done to the cluster meanwhile.
 *
 * <p>Entries are immutable, and any thread may use a {@link io.tenure.torture.history.Recorder}.
 * Times are microseconds since recording began, on the recorder's monotonic clock.
 */
package io.tenure.torture.history;
