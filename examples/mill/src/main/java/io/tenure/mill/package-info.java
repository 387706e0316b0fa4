/**
 * Object types for tests from outside. They are easy to overload, set alarms, delete themselves,
 * send messages, call each other, or start effects.
 */
package io.tenure.mill;
