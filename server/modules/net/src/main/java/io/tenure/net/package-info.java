/**
 * Carries messages between nodes: one TCP link to each peer that is in use, on one port, with
 * everything that is waiting coalesced into one write. A link's state belongs to one Netty event
 * loop; any thread may send. A link whose ends cannot reach each other goes through a third node.
 */
package io.tenure.net;
