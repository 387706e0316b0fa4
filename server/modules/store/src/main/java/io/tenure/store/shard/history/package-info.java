/** A shard's part in the archive: it hands on what its log did, and replays that for a restore. */
package io.tenure.store.shard.history;
