/**
 * The archive: each shard's bases and log in a folder or a bucket. A shard's leader writes them, on
 * threads of its own, and commands read any moment back from them. See docs/internals/history.md.
 */
package io.tenure.backup.archive;
