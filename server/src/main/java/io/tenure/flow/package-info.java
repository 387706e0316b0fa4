/**
 * How crowded something is, as <em>pressure</em>: its queueing delay as a percentage of the delay
 * that it aims for. Hosts report pressure on their replies, and edges let calls in to match.
 */
package io.tenure.flow;
