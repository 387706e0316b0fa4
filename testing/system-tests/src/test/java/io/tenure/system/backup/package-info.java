/** Backup and restore, from the command line, between clusters of real processes. */
package io.tenure.system.backup;
