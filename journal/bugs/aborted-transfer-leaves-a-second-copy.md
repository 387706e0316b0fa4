# An aborted transfer leaves a second copy

**Found by** the tester of ownership and placement. After an aborted transfer, an account read 100 through one edge and 0 through another, and both copies took writes.

**Cause.** A search for alarms saw its index as of one commit, but asked about the present whether a row was hidden. If the sweep ended meanwhile, the target woke objects that it had discarded. The host took the wake-up for proof of the home, and without certificates the shard granted any claim. With certificates, the script passed 3 of 3 runs on ac941e04.

**Fix.** Once a transfer has taken a step, a scan checks each row against its lease. A wake-up proves no home. `HomeProofs` applies in every configuration.

**Cost.** The first claim of a chosen name is put off while the shard asks the directory, so its first write takes at least one more commit. That was not measured.

**Test.** `AbortedTransfer`, through `PlantedBugTest`. The simulation's scans now overlap commits.

Copies that exist already are [found and set aside](../second-copies.md).
