# A stop just over 7 s after a loss strands shards

This is open, and 0.4.0 has it too. It loses no write.

- **Found by** a tester.
- **How it shows:** Region a dies, and b gets SIGTERM 7.2 s later and is restarted. Shards that a led do not go on with two voters, and so [wait for a](stop-during-a-short-pause-stops-every-shard.md#what-is-open). The manual promises that 7 s were enough.
- **Cause:** `SilentVoters` begins to count a dead leader's silence only when its successor is elected, about 1.4 s late. A leader tells its followers of an absence only after 1 s, so a [stand-in](../leads-at-the-refuge.md) that takes over sooner begins the count again. The tester put that at a further 0.6 s, which is new in this release. By reading, `--shrink-after` is late by as much.
- **Measured:** With a stop after 7.2 s, this release and 0.4.0 both stranded shards. After 8.5 s and after 9.5 s neither did, in one run each, although a lead had gone to its refuge.
- **Why it is not fixed:** It was found just before the release. A follower could count from when it last heard its leader, but that changes when every group drops a voter.
- **Tests:** `SilentVotersTest.theLeaderIsLost_itsSilenceCountsFromTheLoss_expectedToFail` shows the first delay, and `checks/defects/failover/stop-just-after-7-s-of-a-loss-strands-shards.js` the wait.
