/**
 * Decides which thread runs a turn: the host's loop for quick ones, and a side thread for slow
 * ones. A watchdog thread observes both.
 */
package io.tenure.runtime.scheduling;
