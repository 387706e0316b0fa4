/**
 * Judges a finished history. It knows the promises and the public contract, and nothing else.
 *
 * <p>Nothing here does I/O or reads a clock, and everything runs on the caller's thread.
 *
 * <p>The checks are exact and fast because they ask three things of the load: counters only add 1,
 * no value is written to a register twice, and no two writes to a room make the same event.
 */
package io.tenure.torture.check;
