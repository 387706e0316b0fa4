/** A shard's part in backups and restores. */
package io.tenure.store.shard.backups;
