/**
 * Explains stalls. Whenever a loop of the node stands still for 50 ms, this package writes down
 * what every thread was doing, and names the likely cause. It has one thread that watches and one
 * that writes, and the rest of the node never waits for either. docs/stalls.md explains a record.
 */
package io.tenure.stalls;
