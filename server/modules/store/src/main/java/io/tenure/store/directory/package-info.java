/**
 * Home records: which shard a name lives in. Leases, the directory's other half, are kept by {@code
 * storage} in the same log as the data that they guard. Runs on its group's loop.
 */
package io.tenure.store.directory;
