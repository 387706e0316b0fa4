# The 250th restart of a quorum passed for a `vouch`

A tester found it by reading.

## How it showed

`restore --object` would refuse all earlier backups, and a shard's history would begin afresh, without the changes that had not reached the archive.

## Cause

A `vouch` skips a million terms or more, and was recognised by a change of the term's quarter million. But each restart of a quorum skips a thousand, and those add up.

## Fix

From format 6 on, a shard remembers the term of its last entry, and changes its rounded term only at a skip from that one (`History.roundedTermOf`). The map follows each group's term in steps of 10,000, and does the same (`MappedTerms`). Neither does anything below term 200,000.

A smaller skip at a restart would weaken the gate. A far larger one at a `vouch` does not fit the places that pack a term into 32 bits.

## Cost

The map changes once in ten such restarts. A crossing that comes before the upgrade has ended still counts as a `vouch`, which errs on the safe side.

## Tests

`RisingTermsTest`, and `CoordinatorTest.quorumHasRestartedHundredsOfTimes_…`. No test restarts real nodes so often.
