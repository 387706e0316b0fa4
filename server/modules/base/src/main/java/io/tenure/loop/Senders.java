package io.tenure.loop;

/**
 * Who is at the other end of a loop's sockets. That decides when the loop leaves them unread, to
 * read several at once. See journal/one-wait-for-company.md.
 */
public enum Senders {
  /** They set the pool's beat, for which its other work may wait a moment. */
  CLIENTS,

  /**
   * The calls of one poll share a packet to the gateway. That spares the gateway's cores, so they
   * keep their beat even while the site's own are idle. Nothing else waits for it.
   */
  CLIENTS_OF_A_SITE,

  /** Nodes that talk to an edge in a region. While its clients are on a beat, they wait for it. */
  PEERS,

  /**
   * Nodes whose messages have had their wait for company: commits, Raft's messages, and the bundles
   * of a gateway. They are read at once, unless the cores are full or the packets very many.
   */
  GATHERERS
}
