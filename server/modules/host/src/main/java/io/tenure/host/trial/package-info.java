/**
 * Runs calls on names that were never written, against an empty state, so that a read or a mistake
 * leaves nothing behind. Only the host's loop may touch it.
 */
package io.tenure.host.trial;
