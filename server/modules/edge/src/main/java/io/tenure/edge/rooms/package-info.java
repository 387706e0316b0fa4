/**
 * The sockets on one object, which share a subscription to its owner: their events, calls and
 * presence. Only the lane's loop may touch them.
 */
package io.tenure.edge.rooms;
