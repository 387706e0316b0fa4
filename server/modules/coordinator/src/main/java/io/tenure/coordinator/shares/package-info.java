/**
 * Decides which shares of the names move between the shards of a region, and which shards retire.
 */
package io.tenure.coordinator.shares;
