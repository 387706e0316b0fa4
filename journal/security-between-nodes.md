# Security between nodes

**The problem.** At 0476bc1 a node believed whatever the other end of a connection said of itself. Anyone who could reach the port could
send a commit, a Raft message or a cluster map, and links cross between regions. [docs/security.md](../docs/security.md) describes the result; this is why it has that shape.

## Encryption alone was not enough

Edges face the public, so an edge is the machine most likely to be broken into. If any certificate allowed any message, that would
give away the stores too. So a certificate names the node's id, region and roles, and every frame is checked against a table of who may send what. The table denies by default, and a test
fails for any kind of message that has no line in it.

Writing the table meant asking of each message what a liar could do with it. That found three holes that a check of roles by kind of message would have left open.

1. **Any node could hand out the cluster map,** because any node could be a relay. A store deletes the replicas that the map no longer gives it, so a forged map from one edge could have erased the cluster.
   We considered having the coordinators sign each map. But maps travel as differences, the reports that go the other way would need signatures too, and a signed map would have to outlive the certificate that signed it.
   Instead relays are now stores, which are trusted with the data anyway. `ScaleTest` passes with its limits on peers and packets unchanged.
   The simulated network now checks every message against the table, which at once found a case that we had missed: a relay that fell behind asked one of its hosts for the map.
2. **Any node could report on behalf of any other,** and so register a store that does not exist. An edge or a host may now report only on itself.
3. **A shard did not check who sent a batch.** Tenancy numbers count up from 1, so any host could write under another's tenancy, or end it. The shard now compares the sender with the tenancy's holder.

Two tests of relays had to change. They killed or cut off a relay and demanded that the map stay the same, which cannot hold when the relay is a store with replicas. They now demand, every 100 ms, that no
other node has lost its duties. With the coordinator's direct question to a silent node taken out, the test of the cut-off relay fails, as it should.

Stores and coordinators are trusted alike. Raft does not tolerate a replica that lies, so a finer rule between them would only look like protection.

## A line of plain text comes before TLS

We could have started TLS with the first byte, and agreed on a version inside it. But then a node with a certificate and one without would see only each other's garbage, and that is the mistake that an
operator is most likely to make. With one line of text each way, both ends can say what is wrong. Neither waits for the other's line, so it costs no round trip, and the hello repeats it under TLS, so it cannot be altered on the way.

Beside a real node of 0476bc1, this build logs `old speaks protocol version 1 and this build speaks 2, so they cannot share a cluster`. The old one logs `the caller does not speak TENURE/1`
when it is dialled, and a less helpful complaint about a frame's length when it dials.

TLS adds one round trip to opening a link, which makes three. The links that a failover needs are kept open beforehand.

## Rotation

TLS checks a certificate once, as the connection opens, and our links stay open for months. Reloading the files alone would therefore have let a revoked certificate keep its links. So each link is checked again when the peer's
certificate expires and whenever the node's own files change.

That creates the opposite problem: a node that renewed its certificate in good time would still lose all of its links at once on the day that the old one expired. So a node whose certificate has changed dials each peer again, and
closes the old connection only when the new one is up. `SecureLinksTest` replaces the whole authority in this way under load.
