# A drain never ends beside a periodic job

**Found by** the tester who checked a record of clients' requests. One object on the receiving host got five calls of 150 ms every 7 s. After 100 s, a drained host still had an object with 300 writes a second. No release had this bug.

**Cause.** Each job made the receiver count as behind for over 4 s. [`HandoverPace`](idle-standby-swamps-a-restarted-host.md) halved in each of those seconds, although nothing had been handed over, and so never rose to the object's rate.

**Fix.** The pace falls only within 5 s of a move. Otherwise it stands still while the receiver is behind, and goes on rising afterwards. The script's object then went after 20 s.

**Cost.** A very busy object can now go to a host that is behind for much of the time, though only at a moment when it is not.

**Several busy objects.** A later tester drained 16, and only two went every 14 s. The job's calls waited behind each other, the host said that it was behind, and the pace blamed the latest move.
Now a wait for an object's own code counts only in its first 30 s on a host, when that code may be cold. The pace is unchanged. All 16 went in 31 s.

**What is left.** A job still slows a drain if its object is new each time, or if it makes other objects wait for threads.

**Tests.** `ColdReceiverTest`, and the scripts `hosts/drain-never-ends-beside-a-periodic-job` and `hosts/drain-of-several-busy-objects-crawls`.
