/**
 * {@code ./tenure bench}: the command line, and the other processes that a run may need. It all
 * runs on the main thread. The rules of measurement are in {@code docs/bench.md}.
 */
package io.tenure.bench;
