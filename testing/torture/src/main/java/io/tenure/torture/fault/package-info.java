/**
 * What is done to the cluster, and what is promised meanwhile.
 *
 * <p>No fault goes beyond the promises: disks are harmed in one region at a time, and the next
 * fault waits until every node is ready again. One thread injects them all, drawing from the run's
 * seed.
 */
package io.tenure.torture.fault;
