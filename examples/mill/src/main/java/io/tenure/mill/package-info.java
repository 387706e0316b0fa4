/** Object types for tests from outside: one that is easy to overload, and one that sets alarms. */
package io.tenure.mill;
