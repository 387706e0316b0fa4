# A long turn whose callee calls independently was never done

A second reader asked why calm seed 8250 of the bank storm gave the transfer `t51` no final answer at a24f3ed5. It had been taken for [a queue at busy objects](call-between-busy-objects-times-out.md).

## How it showed

All four requests for `t51` ran out of time. In the last three, the turn was aborted at the same point, about five seconds in, with no older turn in its way. Its second run then did not fit into the rest.
That needs no contention. A turn that makes calls for six seconds, and whose callee then calls independently, failed at a client's retry too. As a message it was not applied in two minutes.

## Cause

A root saves a notice before its transaction's first independent call. If a callee wants to make that call, it aborts the attempt, and the root saves the notice and starts over within the same request.
A client's retry and a message's next delivery knew nothing of that. So each of them ran the first part twice, in the time that is meant for one run. An alarm has a new limit for each run, and was not affected.

## Fix

At first a host remembered the turns that had started over, so that their retries saved the notice at once. The first request still failed, as did the first on each new host.

Now a root passes its keys on with every call, and saves the notice when a callee announces its independent call. The callee waited for the root's answer already, and that answer passes the output gate. So the turn runs once. `notices.pml` models this, and the memory of restarted turns is gone.

An alarm still starts over, since it gets its key with the notice. So does every turn until the cluster has the sixth format, because an older host may derive other keys.

## Cost

Each call in a transaction carries the root's keys.

## Tests

`LateIndependentCallTest` demands that a client's first request succeeds.
