# Decoding commits

## The problem

Protobuf was 8% of a write's CPU and 31% of its garbage. Three replicas each built a tree of messages from every commit, with a builder beside each message.
Each then decoded the object's lease, copied it into a builder, built it and encoded it again. Every entry also encoded all living tenancies.

## The options

| Option | What became of it |
|---|---|
| A new flat encoding that the host writes once, with a converter for old logs | Not built. In a profile of one replica's garbage, the cost was in the generated objects, and not in reading tags and lengths. A new encoding would have needed a change of format, a converter, and a second strict check at the leader. |
| Keep protobuf's bytes, and read the common fields without generated classes | Built, as `LoggedCommit`. Old logs and old replicas need nothing. Any other field goes to a generated builder, so the schema can grow without a change to the decoder. |
| Edit the lease's bytes in place | Not built. The lease is edited through one builder for the whole entry instead. |

## Measurements

`WriteCosts` has one replica decode and apply writes like those of `peak`, 100 to an entry, on a real table. These are the second 600,000 writes of each run.
The first three rows ran side by side, three times, on four cores of a busy machine.

| | CPU for a write, µs | Garbage, bytes |
|---|---|--:|
| Before (7dbb9002) | 3.40, 3.41, 3.74 | 4,424 |
| One builder for each lease (650bac45) | 3.20, 3.60, 3.28 | 3,907 |
| That, and no tree for a commit (615ae5c1) | 2.85, 2.87, 3.05 | 3,208 |
| That, without a copy of the entry (one run) | not compared | 2,830 |

With three replicas, a write makes 4.8 kB less garbage and takes about 1.8 µs less CPU. That is 1% of its CPU, which no run of a whole cluster could show.
The first step's gain in CPU is within the noise. Tenancies are now encoded only when they change, though their row is still written whole. This benchmark has one tenancy, and does not measure that.

## Wrong guesses

We had estimated 15 to 20 µs for a flat encoding together with lazier followers. All of decoding and applying takes about 10 µs for three replicas with warm caches, so no encoding could have saved that.

The first decoder copied each entry into an array, which gave back a third of what it saved.

We expected to thin the host's bookkeeping next. In a profile of `peak` at 4,000 requests a second, no method of leases, commits or idempotency took more than 0.2% of the CPU by itself.
That run had only 15,000 objects, so it says little about the sweep for idle ones.

## What is left

About a third of the remaining garbage is arrays of bytes, many of which the table keeps. The lease and the key's record, which still pass through generated classes, are about another third.
The host still builds a protobuf `Commit`, and a leader in another process decodes it and encodes it again.
