# A drain never ends beside a periodic job

**Found by** the tester who checked a record of clients' requests. One object on the receiving host got five calls of 150 ms every 7 s. After 100 s, a drained host still had an object with 300 writes a second. No release had this bug.

**Cause.** Each job made the receiver count as behind for over 4 s. [`HandoverPace`](idle-standby-swamps-a-restarted-host.md) halved in each of those seconds, although nothing had been handed over, and so never rose to the object's rate.

**Fix.** The pace falls only within 5 s of a move. Otherwise it stands still while the receiver is behind, and goes on rising afterwards. The script's object then went after 20 s.

**Cost.** A very busy object can now go to a host that is behind for much of the time, though only at a moment when it is not.

**What is left.** A wait behind one object's own turns still counts against its whole host, so such a job slows a drain.

**Tests.** `ColdReceiverTest`, and the script `hosts/drain-never-ends-beside-a-periodic-job`.
