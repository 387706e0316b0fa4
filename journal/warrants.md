# An edge or a host shows that it has an admin token

## The problem

An admin token was checked only by the node whose HTTP port got the request. That node then spoke to the others with its certificate alone. So whoever had the key of any of 300 sites could start a node with a token of their own, and erase every object with its history. A host's key could declare a jurisdiction or remove a node.

## The options

Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Only stores and coordinators may send an operator's messages | Deleting, erasing, restoring and importing need an edge's routing. Clusters whose edges run apart would lose those commands |
| A further role in the certificate | That edge's key alone could again erase, and every such certificate would have to be issued anew |
| Pass the token on, or an HMAC under it | Hosts would need the full token to check it, and object code can read a host's files |
| The coordinator signs a warrant for each command | Every deletion would wait for the coordinator, and the warrant's end would rest on clocks |
| **A key pair is derived from each token, and the map has the public halves** | Chosen. Nothing secret travels, a host needs no token, and a cluster whose nodes share one file needs no step |

## The design

The coordinators report the public keys of their tokens, and the map lists those of the living ones. An edge or a host picks its best token that the map knows. On each connection it signs its own id and the peer's, and says hello again with that whenever the choice changes. The peer checks the signature when the first operator's message comes, and looks the key up in its present map for each one. So withdrawing a token takes effect on open links.

The signature names the peer because a thief of an edge's key can dial the real edge, and would be sent a warrant.

The proof belongs to the link, and not to a request. A node that has the token in its file could sign any request anyway.

A gateway's link says nothing about a site. So sites send operators' calls to hosts directly, and a host refuses one that came through a gateway.

## What is left

- Nothing is demanded until the cluster has format 6, since 0.4.0 sends no warrants.
- An edge's key can still ask for a move of the kind by which a home follows its callers, also for an object that is pinned. That can be undone, and cannot leave a jurisdiction.
- A host's key can overwrite any object under a lease. The archive keeps the earlier states.
- Without any coordinator a withdrawn token stays in the map.
