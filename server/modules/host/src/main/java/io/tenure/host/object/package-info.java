/**
 * The objects in memory. A {@link io.tenure.host.object.Tenancy} holds their leases on one shard,
 * each {@link io.tenure.host.object.Activation} queues its object's requests, and a {@link
 * io.tenure.host.object.TurnRunner} takes those through their turns. Only the host's loop may touch
 * them.
 */
package io.tenure.host.object;
