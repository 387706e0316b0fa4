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
| Have the dying process tell the others | It was built for lack of memory and for `exit`, and mostly worked. In a full heap, though, a link can close just as it is needed |
| The same after a crash, by a signal from `-XX:OnError` | It was built, and failed in three runs of three: the second host died. The crashed thread was inside the JVM, and probably kept the others at a safepoint |
| After a failover, announce each first run to a peer | Not built. It learns nothing from the first death, so it either costs three hosts or holds back objects on the evidence of one kill. It would also slow every failover |
| A sleeping shell that sends a table from shared memory | It was built in `21e4e8eb`, and taken out again. A shell cannot speak TLS, so whoever could alter the traffic could have an object held |
| Have the witness read its host's exit status in `/proc`, which tells a `halt` from a kill | Only measured: a small child that waited for its input to close read the status in 20 runs of 20. It races the parent that reaps the host, and the status does not say whose code halted, so all that ran would be held after one death. It would cover only a `halt` by reflection, since the kernel's limit on memory sends the same signal as an operator |
| Suspect untried code however long it has run | Not built. Two kills within one slow turn, or any two during a long effect, would hold back innocent code |
| A second JVM that watches the first | It was chosen for every kind of end. It starts with its host, since it would otherwise race the failover |

## The design

All object code passes one `CodeGate`: turns of every kind, reads of unwritten names, checks of arguments, migrations and effects, in Java or TypeScript.
Held code gets `Outcome.notRun`, which already means a retryable error, no attempt, and no new key.

- **`LastWords`.** A host that is out of memory, or is told to exit, cuts itself off from the cluster, stops all object code, and marks its suspects in the will, without allocating. It halts once its witness has reported, or after 2 s.
- **`Will` and `Witness`.** Each run takes a slot in a mapped file. The witness waits for its standard input to close, for last words, or for the JVM's report of a crash, which names the thread. It then dials the other hosts with its host's certificate, and passes the same checks as any peer.
- **`Holds` and `DeathNews`.** Hosts pass deaths on to each other and save them in their folders. Each works out the same holds. No quorum is needed, since that may be what is missing.

Only a node that has its process to itself has any of this. The schedules start theirs by `Main.runInSharedProcess`.

A host that vanishes looks just like one that was killed. So that counts only against a method that had begun within 0.5 s, and had never finished for that object in that process. It takes two such deaths.

## What failed

- Any end of a run first counted as finishing. The check of a new name's arguments then excused the turn that followed it, and three hosts died.
- Two deaths within 20 minutes were first enough. The control held back three innocent effects after five kills: a long effect never finishes, and it starts again whenever its object moves.
  Now a run that finishes, or lasts for 0.5 s, acquits its method of all earlier vanishings.
- The first version kept 32 suspects and 64 slots for effects. The tester of holds ran a hundred harmless effects, and 32 of those were held in place of the guilty one. Now no list is cut short, a new run always gets a slot, and the crashed stack narrows the effects down to one class.
- A lack of memory was first recognised only in an error or its direct cause. In `HoldTest` it came wrapped in a `BootstrapMethodError`, the host halted without a word, and a second died. Now any cause counts, and so does any failure in a nearly full heap.
- The first version also held the JDK's lock for halts, through `Unsafe`, so that a `halt` by reflection only blocked. That and the shell broke the schedules. A halt now counts as a vanishing.

## Cost

Each run has three hashes, two clock readings and about ten writes to memory more. That was not measured. Each host has three more threads, and 256 KiB in `/dev/shm`. Its witness takes 33 MiB of memory of its own, and 0.4 s of CPU to start, without TLS.
A node that runs out of memory or crashes lingers for a second. The messages wait for format 4.

## What is open

- Code that makes a host vanish costs two hosts, which on three nodes is the quorum until one restarts. It costs three if the method had finished on the first host. Objects that failed over with it twice are then held too.
- Code that takes longer than 0.5 s to make its host vanish, as through the kernel's limit on memory, is never held. It cannot be told from a slow turn whose hosts an operator kills. `RunningCodeTest` has the expected failure.
- The news races the failover, and takes no detour after a crash. If it loses, a second host dies.
- The JVM tells neither what a virtual thread has allocated nor which one has crashed, so innocent effects are held with the guilty one: all 100 busy ones in the script on a leak. Their holds end at different times, so that they are not held together again.
- A will has 8,192 slots. With nearly that many effects running, the oldest lose theirs, and a crash in one of those is blamed on others.
- When a hold ends, the code can end another host. No command ends a hold early.

## Tests

`HoldTest` on real processes, `HoldsTest`, `RunningCodeTest` and `MutualTlsTest`. In `checks/defects`, the scripts named `*-ends-every-host`, and the control `hosts/kills-hold-back-innocent-objects`.
