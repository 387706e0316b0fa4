# A paced flood of small writes stopped a larger one

A tester found it, before the release.

While a shard was slowed for its archive, a flood of writes of 30 KB kept another object's write of 200 KB waiting for as long as it lasted. [The allowance of large writes](paced-shard-stops-reads-and-small-writes.md) counted the small ones too, and those never let it recover.

Each kind now has half of the rate, and pays only for itself.

That costs a lone kind nothing in the long run. The shard sets the rate by the room that is left, so it rises until the archive is busy. Beside such a flood, the larger write now waited 0.6 s at most.

The test is `CommitStreamTest`, and the script is `checks/defects/second-fixes/paced-flood-of-small-writes-stops-a-larger-one.js`.
