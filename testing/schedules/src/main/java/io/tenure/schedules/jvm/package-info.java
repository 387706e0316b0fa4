/**
 * Runs ordinary multi-threaded Java on one real thread, in simulated time, in an order that a seed
 * decides.
 *
 * <p>Every thread that the code under test creates becomes a virtual thread, which {@link
 * io.tenure.schedules.jvm.Scheduler} runs until it blocks. When all are blocked, the clock jumps to
 * the next timer. Only one thread runs at a time, so the harness needs no locks.
 *
 * <p>The JDK's own classes call this package, so it is added to the module {@code java.base} and
 * may use nothing outside that module.
 */
package io.tenure.schedules.jvm;
