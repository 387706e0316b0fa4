/**
 * Checkpoints of a replica's table, and their transfer to a replica that is behind. The slow parts
 * run on background threads.
 */
package io.tenure.raft.snapshot;
