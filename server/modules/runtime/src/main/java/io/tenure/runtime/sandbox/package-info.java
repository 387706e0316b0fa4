/**
 * Makes object code stoppable, and keeps it from ending the process or filling the heap. The checks
 * run on the turn's thread, and the monitors on the watchdog's.
 */
package io.tenure.runtime.sandbox;
