# Checking atomic calls

## The problem

[Atomic calls](atomic-calls.md) promise something about several objects at once. Every earlier judge looked at one object's history, or at one pair's messages, so none could see half a transfer or a write skew.

## The models

One model with several roots and the whole commit protocol would not fit into memory: one root alone has 38 million states. So `calls.pml` has one turn and every message of its commit, and `locks.pml` has three turns whose commit is one step.
They changed the design in three places before it was built.

- A callee's replaced owner has no prepared row, and so would confirm a verdict. The root then forgets its decision, and the real owner hears "aborted".
- The vote for a step that wrote nothing saves nothing, so no epoch fences it. It must be confirmed with the shard.
- It looks safe to serve a read the committed state of an object that is locked but not prepared. It is not, because empty steps unlock early. The counterexample needs three turns.

## The judge

| Option | |
|---|---|
| Balances that add up to zero | It misses write skew, stale reads, and a dropped call's message or alarm |
| A search for a serial order | Its cost grows quickly with the transfers whose outcome is unknown, and faults make many |
| **Each object keeps a book, and each root saves the outcomes of its calls** | chosen. The books say what has committed and in which order, so one pass and one search for a cycle suffice |

## What random faults did not find

Of 16 planted bugs, 60 seeds of the first bank storm missed four. A backup's hold matters only for transfers between two snapshots, so the storm now starts eight there.
The other three need a replaced owner that still believes in its lease, and a message that is routed to it. Clocks up to 60% wrong did not bring that about, nor did 100 seeds for each with the lease check removed.
`ReplacedOwner` therefore plays those counterexamples, with a host whose clocks stand still. Its first versions passed with two of the bugs planted, because the misdirected message or its answer never arrived. Only the planted bugs showed that.

A torture run with one fault commits only about 15 transfers. It missed two planted bugs that most seeds of the simulation catch, so its own planted bug is a gross one, and subtle bugs are left to the simulation.

The storm's first alarm was false. A nested call inherits its caller's short deadline, and the judge took that time-out for a deadlock.

## What found real bugs

The storms found none in the protocol. `checks/upgrade.js` found two in the code for turns that 0af4bc01 left half done, both for a turn that passes on `now()`.
While builds were mixed, a hook that had thrown ran with a fresh clock and paid another object. And a message's run with a fresh clock got `key_reused`, which counted as its final outcome.

## A queue is no deadlock

The storm without faults first took every time-out for a deadlock, and seed 15 failed, the only one of 200. A trace showed that the call had waited for no lock. One account had more
clients than it could serve, at one to four seconds for each turn, and finished turn after turn. A message that had queued for eight of its nine seconds then called a free object, and ran out of
time. `TimeoutWatch` now excuses a transfer whose first call came over five seconds after it was first sent, and none of whose calls had the usual time. The workload and the seeds are the same.
A first version lacked that second condition, and missed a planted deadlock in one of the 81 seeds in which the old rule found it. Seed 1355, which CI does not run, is still flagged wrongly: a call waits its five seconds behind an older turn that is making progress.

Checks of locks and quorum reads then made turns longer, and that rule flagged 6 of 400 calm seeds, among them 5 and 15. The traces showed queues that kept moving. A time-out is the wrong sign, so `DeadlockWatch` replaced
`TimeoutWatch`. It follows what each call waits for, and fails if none of those objects has moved for three seconds, even if nothing times out. Every transfer must also get a final answer. Two seconds were too few: one message took 2.1 s with no lock in its way.
The workload is the same, and the storm has its 200 seeds again.

A second reader found that looser: a call that starves while its object serves others passed. So `TimeoutWatch` is back with its rule unchanged, beside `DeadlockWatch`. Its failures are named `timeout`, so that a planted deadlock must still be found as one.
The 200 seeds pass both. Two later seeds show [an open bug](bugs/call-between-busy-objects-times-out.md).
