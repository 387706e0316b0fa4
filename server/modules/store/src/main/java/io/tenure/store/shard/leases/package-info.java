/** Who may run each object: tenancies, leases and the heirs to shares. */
package io.tenure.store.shard.leases;
