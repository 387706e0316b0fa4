/**
 * Gets a call to its object's one live instance, and a room's events to its members. It knows
 * nothing of HTTP, object code or disks.
 *
 * <p>An edge runs one {@link io.tenure.edge.Lane} per thread. Lanes share only their {@link
 * io.tenure.edge.routing.Hints}; everything else belongs to one lane's loop.
 */
package io.tenure.edge;
