/**
 * Object types for tests from outside: one that is easy to overload, one that sets alarms, and one
 * that deletes itself.
 */
package io.tenure.mill;
