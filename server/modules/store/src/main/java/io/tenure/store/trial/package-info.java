/**
 * Leases on names that were never written. A directory partition keeps those on ordinary names, and
 * a shard those on its generated names. Runs on its group's loop.
 */
package io.tenure.store.trial;
