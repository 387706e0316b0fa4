# A queue that refilled in bursts never counted as overloaded

**Found by** CI. In one run of torture's `hot-flood`, 300 calls waited for one object for 6 s each, and none was refused. The code was the same in 0.4.0.

**Cause.** The detector adds up slices of time, and none counts for more than a quarter of the evidence. A socket that sends 50 calls once its last 50 are answered makes the queue shrink in five slices, and grow in one. Whether the evidence ever sufficed depended on the order in which the flood's clients had first arrived. That is inferred from the run's history, and a unit test shows it.

**Fix.** An object also compares its queue over a whole pass, in which it serves as many calls as were waiting. It is overloaded if it was longer than a burst throughout, and has not drained by a quarter.

**Cost.** A second outage within such a pass can count as overload. No tester has tried this fix. The queues of hosts and edges have only the slices.

**Test.** `CallQueueTest.sixSocketsKeepSixSecondsOfCallsWaiting_theExcessIsRefused`, which was seen to fail.
