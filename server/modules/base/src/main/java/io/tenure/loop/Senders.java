package io.tenure.loop;

/** Who is at the other end of a loop's sockets. That decides whose beat its polls keep. */
public enum Senders {
  /** They set the pool's beat, for which its other work may wait a moment. */
  CLIENTS,

  /** Nodes that answer this one's clients. While those are on a beat, the answers wait for it. */
  PEERS,

  /** Nodes whose messages every commit waits for. They have only a beat of their own. */
  REPLICAS
}
