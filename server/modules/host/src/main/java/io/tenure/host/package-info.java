/**
 * Live objects. A call passes from {@link io.tenure.host.Host} to the {@link
 * io.tenure.host.object.Tenancy} for its shard, to the object's {@link
 * io.tenure.host.object.Activation}, whose {@link io.tenure.host.object.TurnRunner} takes it
 * through a {@link io.tenure.host.turn.Turn}, and out by the {@link
 * io.tenure.host.commit.OutputGate} once the {@link io.tenure.host.commit.CommitStream} has made it
 * durable.
 *
 * <p>Everything belongs to the host's one loop. A running turn may be on another thread; meanwhile
 * the loop leaves that object's state alone.
 */
package io.tenure.host;
