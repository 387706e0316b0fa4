# A listing and the state view missed a callee's acknowledged write

Both read the shard, and promise all that was acknowledged before they began. But a transaction is acknowledged at its root's commit, and its callees apply their parts afterwards.
On three local nodes, 60 small transactions showed nothing, because the verdict outran the reader. With a callee that wrote 20,000 entries and 1 MB, 29 of 30 listings lacked the new name, and all 30 state views were empty.

A shard now notes on the lease, and in an index, which objects are prepared. It tells the reader, who asks again until the commits of its first answer have had their verdicts. Later ones do not count, so a busy callee cannot starve it.
`PreparedCalleeViewsTest` holds the verdicts back.

Answering the client only once every callee has applied its part would have been less code. It would add a commit's wait to every transaction, and make an answer depend on the callees' hosts, for the sake of two rare readers.
