/**
 * One loop's dealings with each shard. A {@link io.tenure.host.shard.ShardClient} opens tenancies
 * there, passes calls to their objects, and lets objects go when they are idle, when another host
 * should have them, or when the host stops. Only the host's loop may touch it.
 */
package io.tenure.host.shard;
