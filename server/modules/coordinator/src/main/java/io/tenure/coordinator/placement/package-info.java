/**
 * Where replicas live and which hosts serve each shard. It does no I/O, and runs on the map group's
 * loop.
 */
package io.tenure.coordinator.placement;
