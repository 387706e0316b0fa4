# Holding back what has ended a host

## The problem

An edge resends a call whose host has died, and a new owner runs pending effects, alarms and messages again. So code that ended one host ended the next about 1.7 s later.
On three nodes that took the quorum. A quarantine could not help, because its strikes are saved by a host that lives.

A hold needs evidence that the code was running as its host died. That evidence has to reach the next host within the failover, and an operator's `kill -9` must not produce it.

## Options

| Option | What became of it |
|---|---|
| Blame whatever lived on the dead host, or was resent | That is no evidence. Every kill would hold back the busy objects |
| Save a mark in the shard before each run | It adds a commit to every call, and reads of unwritten names have no shard. If only runs after a takeover are marked, the hold comes after the quorum is gone |
| Leave a note for the restarted process | A restart takes over 5 s, by when all three nodes are dead. It is kept only as a fallback |
| Have the dying process tell the others | It works when the node ends itself. It was chosen for lack of memory and for `exit` |
| The same after a crash, by a signal from `-XX:OnError` | It was built, and failed in three runs of three: the second host died. The crashed thread was inside the JVM, and probably kept the others at a safepoint |
| A second JVM that watches the first | It costs tens of MiB for each host. If it starts only at the death, it races the failover |
| A sleeping shell that sends a table from shared memory | It was chosen for crashes, and for hosts that vanish |

## The design

All object code passes one `CodeGate`: turns of every kind, reads of unwritten names, checks of arguments, migrations and effects, in Java or TypeScript.
Held code gets `Outcome.notRun`, which already means a retryable error, no attempt, and no new key.

- **`LastWords`.** A host that is out of memory, or is told to exit, cuts itself off from the cluster, stops all object code, sends its suspects over its links, and halts within 3 s.
- **`Will` and `Witness`.** Each run takes a slot in a mapped file. A shell waits on a pipe, which the kernel closes when the JVM ends, and to which `OnError` writes after a crash. It then sends the file to the other hosts' ports. It cannot speak TLS, so the file is signed and masked with the cluster's secret.
- **`Halting`.** A halt leaves no time for last words. The node holds the JDK's lock for halts, so object code that gets there only blocks, and is quarantined.
- **`Holds` and `DeathNews`.** Hosts pass deaths on to each other and save them in their folders. Each works out the same holds. No quorum is needed, since that may be what is missing.

A host that vanishes looks just like one that was killed. So that counts only against a method that had begun within 0.5 s, and had never finished for that object in that process. It takes two such deaths.

## What failed

- Any end of a run first counted as finishing. The check of a new name's arguments then excused the turn that followed it, and three hosts died.
- Two deaths within 20 minutes were first enough. The control held back three innocent effects after five kills: a long effect never finishes, and it starts again whenever its object moves.
  Now a run that finishes, or lasts for 0.5 s, acquits its method of all earlier vanishings.

## Cost

Each run has three hashes, two clock readings and about ten writes to memory more. That was not measured. Each host has three more threads, 6 MiB of reserve, a shell, and 8 KiB in `/dev/shm`.
A node that runs out of memory or crashes lingers for a second. Effects that compute as the heap runs out, or that had just started when another effect crashed, are held with the guilty one.
The messages wait for format 4. Somebody who can alter traffic between nodes can change a real will, and have an object held.

## What is open

- Code that makes a host vanish costs two hosts, which on three nodes is the quorum until one restarts. It costs three if the method had finished on the first host. Objects that failed over with it twice are then held too.
- Code that takes longer than 0.5 s to make its host vanish, as through the kernel's limit on memory, is never held. It cannot be told from a slow turn whose hosts an operator kills. `RunningCodeTest` has the expected failure.
- The news races the failover, and takes no detour after a crash. If it loses, a second host dies.
- The tester of holds showed that 32 innocent objects can be held in place of the guilty one. With 150 sleeping effects, the will's 64 slots are taken when one crashes. With 100 effects that loop, `wasGreedy` blames them all for a slow leak, and only the last 32 are kept. Either costs a second host.
- When a hold ends, the code can end another host. No command ends a hold early.

## Tests

`HoldTest` on real processes, `HoldsTest` and `RunningCodeTest`. In `checks/defects`, the scripts named `*-ends-every-host`, and the control `hosts/kills-hold-back-innocent-objects`.
