/**
 * Sends commits to the shard in numbered batches, and holds output back until they are durable.
 * Only the host's loop may touch it.
 */
package io.tenure.host.commit;
