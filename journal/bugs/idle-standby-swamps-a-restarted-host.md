# An idle standby swamps a restarted host

**Found by** the tester of overload. A standby served 6,000 TypeScript writes a second, and handed them all to a restarted host within 3 s. That host committed 77 a second at first, and a write waited 21 s.

**Cause.** `Rebalancer` counted objects and not their calls, and it sped up by the clock. Its only brake was the receiver's word that it is full, which looked at the loop's mailbox.
TypeScript's turns wait beside the loop, so the receiver said nothing until all objects had come.

**Fix.** `HandoverPace` limits the calls that move to each receiver. It starts at 50 calls a second in each second, doubles every 2 s while the receiver keeps up, and halves every second while it does not.
A very busy object goes only once the pace has reached its rate, so lighter ones warm the receiver first. With `TurnDelays`, a host also says that it is full while calls wait over 200 ms for their turns.
While the pace keeps a busy object back, a standby hands over only a few idle ones.
The pace applies to restarts, growth, drains and going home alike. No message has changed.

**Cost.** Moving 6,000 calls a second takes at least 11 s, and 30,000 take 15 s. On one core, the script's host had half of its objects 38 s after it was ready. Meanwhile their calls cross to the standby's region.
A flooded object stops moves to its host's loop for up to 30 s.

**Not built.** The receiver could answer each sender directly, which would be half a second quicker than the shard's roster, but needs a new message.
The rehearsal still ends by commits and not by arrivals. With few calls at first, the two hardly differ.

**What is left.** Nothing paces the objects that have no owner: new and dormant ones, and those of a host that has stopped or died. Each sending tenancy has a pace of its own, so many senders start faster than one.
A receiver that has fallen behind gives nothing back.

**Tests.** `ColdReceiverTest`, and the script `stress/idle-standby-swamps-a-restarted-host`.
