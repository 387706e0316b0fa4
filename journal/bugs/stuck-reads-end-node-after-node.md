# Reads that would not stop could end one node after another

## How it showed

An independent review of [the fix for stuck turns](stuck-turns-fill-a-lane.md) found it. A node exited, with its store and its coordinator,
once one of its loops had 256 stuck turns or a class of the JDK was broken. Reads of many names are enough for that, and so is an outside service
that stops answering. The objects then went to the next host, and the same calls ended that one. Version d105f5d5 had only failed one method.

## Cause

Only a new process gets such threads back, so the node exited to be started again. But whoever can do that damage once can do it everywhere.

## Fix

No node exits for this. Its host stands aside instead (`Host.standAside`):

- It gives up its objects, and later any object for which it refuses a call. `status` and `/readyz` say why.
- It [declines to claim objects](restarted-host-is-chosen-too-early.md), as a host that is catching up does. If every host declines, one takes the object, and
  goes on serving every method but the stuck ones. Leaving for good would have let the same caller take all hosts out of service.
- If enough of the stuck turns end, it takes objects again.

Reviews found three faults in the first version, which told edges that the host was stopping. Old hints brought objects back to it, and so did alarms.
And its node was not ready, so a caller who impaired every host left a load balancer with no node, although all of them served. The node now stays ready.

## Cost

Availability. A host whose turns never end needs an operator's restart. An edge of version d105f5d5 goes on choosing such a host.

## Tests

`StandingAsideTest`, `DecliningHostsTest` for the alarms, and `CodeRepairTest`, whose two cases that demanded the exit now demand the report.
`StandingAsideTest` once demanded that the same hosts had traffic at its end as at its start, but for different names. Two edges race for each new name, so that depended on how many races the far edge won: one and then four, with the seed that failed.
Each name had gone to its own host. The test now demands that of every answer, with the same calls and seeds.
`checks/defects/stuck-reads-end-node-after-node.js` lost a node after 768 reads without the fix. With it all three hosts stood aside, and writes went on.
An independent review ran the script once more. Since the nodes now stay ready, it sends all 20 waves and checks after each; no node ended, and every write was answered.
