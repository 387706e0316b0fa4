# A stop just over 7 s after a loss stranded shards

0.4.0 has this too. It lost no write.

- **Found by** a tester.
- **How it showed:** Region a died, and b got SIGTERM 7.2 s later and was restarted. Shards that a had led did not go on with two voters, and so [waited for a](stop-during-a-short-pause-stops-every-shard.md#what-is-open). The manual promises that 7 s are enough.
- **Cause:** Three delays added up. `SilentVoters` began to count a dead leader's silence only when its successor was elected, about 1.4 s late. A [stand-in](../leads-at-the-refuge.md) that took over before it had been told of the absence began again. And the silence was judged at the last tick before the stop, which is up to 0.3 s earlier.
- **Fix:** Each follower notes when its leader last called, and counts from there once another leads. An election counts for three time-outs at most, since a follower that has been alone for longer may itself have been cut off. The silence is judged at the tick that learns of the stop.
- **Cost:** A lost leader also loses its vote about 1.4 s sooner under `--shrink-after`, as the manual says. A pause that began a few tenths under 7 s before a stop can pass for 7 s. No message and no rule of the gate has changed.
- **Tests:** `SilentVotersTest`, and `checks/defects/failover/stop-just-after-7-s-of-a-loss-strands-shards.js`.
