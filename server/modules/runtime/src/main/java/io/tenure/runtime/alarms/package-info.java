/**
 * An object's alarms, as part of its state. Only the thread that runs the object's turn, or its
 * host's loop between turns, may touch them.
 */
package io.tenure.runtime.alarms;
