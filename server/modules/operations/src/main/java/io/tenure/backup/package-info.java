/**
 * The commands {@code ./tenure backup} and {@code ./tenure restore}, and the format of a backup.
 * They run in a process of their own, on virtual threads, and reach the cluster through one node's
 * {@link io.tenure.admin.BackupRelay}. No node ever sees the backup's storage or its credentials.
 */
package io.tenure.backup;
