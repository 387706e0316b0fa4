/** What each log entry does. Every replica runs this, and none of it reads a clock. */
package io.tenure.store.shard.ledger;
