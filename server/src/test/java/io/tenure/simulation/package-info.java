/**
 * The real edge, host, directory and storage logic over a simulated log, network and clocks, all on
 * one thread and all decided by one seed.
 */
package io.tenure.simulation;
