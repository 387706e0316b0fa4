/**
 * Live objects. A call passes from {@link io.tenure.host.Host} to the {@link
 * io.tenure.host.Tenancy} for its shard, to the object's {@link io.tenure.host.Activation}, whose
 * {@link io.tenure.host.Runner} takes it through a {@link io.tenure.host.Turn}, and out by the
 * {@link io.tenure.host.OutputGate} once the {@link io.tenure.host.CommitStream} has made it
 * durable.
 *
 * <p>Everything belongs to the host's one loop. A running turn may be on another thread; meanwhile
 * the loop leaves that object's state alone.
 */
package io.tenure.host;
