/**
 * The owner's side of sockets: subscriptions from edges, and presence. Only the host's loop may
 * touch them.
 */
package io.tenure.host.rooms;
