# Reads that would not stop could end one node after another

## How it showed

An independent review of [the fix for stuck turns](stuck-turns-fill-a-lane.md) found it. A node exited, with its store and its coordinator,
once one of its loops had 256 stuck turns or a class of the JDK was broken. Reads of many names are enough for that, and so is an outside service
that stops answering. The objects then went to the next host, and the same calls ended that one. Version d105f5d5 had only failed one method.

## Cause

Only a new process gets such threads back, so the node exited to be started again. But whoever can do that damage once can do it everywhere.

## Fix

No node exits for this. Its host stands aside instead (`Host.standAside`):

- It gives up its objects, and later any object for which it refuses a call. Its node is not ready, and says why.
- Its replies tell edges to choose other hosts, as those of a stopping host do. An edge that has no other host now chooses such a one, which
  goes on serving every method but the stuck ones. Leaving for good would have let the same caller take all hosts out of service.
- If enough of the stuck turns end, it tells the edges so and is ready again.
- It takes no object back on an edge's old hint. An independent review found that it did, so that the object kept failing there beside sound hosts.

That review also found, by reading, that a shard may still send an object's alarm to such a host, which then takes the object. That is open.

## Cost

Availability. A host whose turns never end needs an operator's restart. If that happens to all hosts, no node passes `/readyz`, though all serve.
A load balancer should ask `/readyz/edge`; the Kubernetes manifest's probe asks `/readyz`, so its service then has no pods until one is restarted.
The protocol is unchanged, but an edge of version d105f5d5 finds no host while all stand aside.

## Tests

`StandingAsideTest`, and `CodeRepairTest`, whose two cases that demanded the exit now demand the report.
`checks/defects/stuck-reads-end-node-after-node.js` lost a node after 768 reads without the fix. With it all three hosts stood aside, and writes went on.
