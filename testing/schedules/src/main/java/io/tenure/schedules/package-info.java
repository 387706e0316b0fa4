/**
 * Seeded schedules of faults over the real stores and coordinators. {@code docs/testing.md} says
 * how to run them and what they check, and {@code journal/schedules.md} why they are built so.
 */
package io.tenure.schedules;
