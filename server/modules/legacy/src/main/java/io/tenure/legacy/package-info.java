/**
 * What the shards, the outbox and backups must know of the data that earlier releases have left.
 * Nothing here speaks to a node of such a release.
 */
package io.tenure.legacy;
