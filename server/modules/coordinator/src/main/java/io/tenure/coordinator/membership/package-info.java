/**
 * Which nodes belong to the cluster, which of them are alive, and what operators ask for. It runs
 * on the map group's loop.
 */
package io.tenure.coordinator.membership;
