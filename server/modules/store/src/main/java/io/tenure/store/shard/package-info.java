/**
 * A shard: tenancies, leases, and the state, events and idempotency records of the objects that
 * live in it, and their moves to other shards. {@link io.tenure.store.shard.ledger.Ledger} decides
 * what each log entry does and reads no clock; {@link io.tenure.store.shard.Shard} talks to hosts
 * and edges. Runs on its group's loop, except that {@link io.tenure.store.shard.state.Contents} is
 * also read on the table's reader threads.
 */
package io.tenure.store.shard;
