# Two voters ignored a third replica that had every write

A tester of the core found it with random faults.

## How it showed

a and b were [the only voters](../two-voters.md), and both crashed. a's table files were damaged, b came back with an old disk, and c returned. a sent c its [former log](damaged-tables-discard-sound-logs.md), so c had every write.
Yet a and b waited for good, and asked for `vouch`. That made the shard serve b's old disk, and 1,010 acknowledged writes were gone.

## Cause

The entries that c took included the one that left it out, so its log no longer counted as a voter's. The third member's log was used only if both voters had been emptied, and b was merely old.

## Fix

The third member's log now counts whenever neither of the two voters is a witness, whatever has happened to their disks (`ProbeRound.highestAmongVoters`). If that log is higher than both of theirs,
the third stands as a partial voter and passes it on (`ForgetfulPair`). It still needs the votes of both.

The first version [let that log hide the proof that both voters had forgotten](third-that-is-behind-opens-two-forgetful-voters.md).

## Cost

Availability, in a narrow case. If both voters restart while the third holds an entry that neither has, they now need the third until it has passed its log on. Before, they needed it only until it had answered.

## What is left

A third that is leaving [now counts too](vouch-beside-a-spare-store-empties-a-shard.md), but a learner still cannot pass a log on. See [what remains impossible](two-old-disks-erase-the-third.md#what-remains-impossible).

## Tests

`checks/defects/two-voters-ignore-a-third-that-has-every-write.js` and `DerivedDataTest.sharedFilesOfOneOfTwoVoters…` failed before, and pass.
`testing/models/moves.pml` holds with the new rule, and breaks its promise `COPY_COUNTS` with `THIRD_COUNTS_ONLY_BESIDE_EMPTY_DISKS`.

A second tester killed the third, both voters or all three just as the gates opened or the third was elected, and every write came back once they had restarted.
A third that is behind did [lose writes](third-that-is-behind-opens-two-forgetful-voters.md), which is fixed.
