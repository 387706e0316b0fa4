/**
 * What shards and directory partitions share for being copied while they serve: snapshots that all
 * replicas take at the same point of the log. Runs on the group's loop, and reads pages on the
 * table's reader threads.
 */
package io.tenure.store.export;
