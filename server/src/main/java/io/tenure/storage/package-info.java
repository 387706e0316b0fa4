/**
 * A shard: tenancies, leases, and the state, events and idempotency records of the objects that
 * live in it. {@link io.tenure.storage.Ledger} decides what each log entry does and reads no clock;
 * {@link io.tenure.storage.Shard} talks to hosts and edges. Runs on its group's loop, except that
 * {@link io.tenure.storage.Contents} is also read on the table's reader threads.
 */
package io.tenure.storage;
