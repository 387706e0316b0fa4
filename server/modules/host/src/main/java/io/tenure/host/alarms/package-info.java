/**
 * Chooses the alarm that a turn rings, and keeps timers for those that are due soon. Only the
 * host's loop may touch this.
 */
package io.tenure.host.alarms;
