# `vouch` passed over a learner's copy

We found it while mending [the same for a newcomer](vouch-beside-a-spare-store-empties-a-shard.md#the-same-among-three-voters).

## How it showed

One voter of a partition was down, and the two others lost their disks. Only the partition's learner had the last writes. The voters waited, and `status` asked for `vouch` without a word about that copy.
After `vouch` the partition went on without those writes, and the learner stopped. The same could befall a newcomer that had arrived while the voters were changing, and so was in neither set of the joint configuration.

## Cause

The floor of a restart gate is the highest log of those replicas that can be elected to pass it on. Neither of these can, so the gate ignored their logs.

The coordinator could also delete the copy while the partition waited. It let a learner go as soon as the member that it stood in for was back, or 10 s after naming a successor, whether or not anybody led.

## Fix

An operator's word now waits while such a replica has answered with a higher log that may hold acknowledged writes (`UncountedCopies`). That is so in two cases:

- The replica knows of a commit beyond the floor.
- Some quorum has only voters that are silent or emptied, so no disk can say what it committed.

`status` names the replica. The operator [copies its folder to a voter](../../docs/failures.md#when-something-dies), and the group goes on from it as from any restored disk.
Or the operator stops its node and vouches again. That further word counts only once the gate has named the replica, and the replica has been silent for about 5 s.
So a pause or a restart of that node gives nothing up, and nor does a script that repeats `vouch` while the node runs.

The gate looks at these copies only after `vouch`. No election, message or file has changed.

The coordinator keeps a partition's learners while no leader reports for it, unless an operator drains or removes their stores (`Learners`). Only a leader could fill a successor anyway.

We did not let these replicas stand as a newcomer does. In a joint configuration that needs a third set of voters, for which an entry has no room. And a learner would begin to probe and to stand in groups for which nobody has vouched.

## Cost

Using the copy is manual work. And beside a silent or emptied quorum, the learner's last entries may never have been committed. Nobody can tell, so the operator must still copy them or give them up.
A dead learner is replaced only once its partition has a leader. The operator in the schedules does neither, so a seed that got there would report no progress.

## A learner that is merely ahead

The first fix left a case open. A learner is often a few entries ahead when a leader dies, and the gate believed the operator that the voters' disks were current. An old disk looks just the same, so a false word lost writes that a running store had. To wait for a manual copy would have kept a true word from ending the wait.

Now the word waits for any higher log, and asks its holder to lend the rest to the voter with the highest log (`LogLender`). That voter takes the entries like those of [a former log](damaged-tables-discard-sound-logs.md), as a late append. The two conditions above are gone, which is what the model had assumed all along.
The loan begins only after a `vouch`. Without one, it could hide that two disks are old, and the group would go on although later writes are missing.

It costs a true word a few round trips. The manual copy remains for logs that do not meet, and for a learner that still runs 0.4.0, which lends nothing.

`LearnerBesideAnOldDiskTest` and `LearnersCopyTest.theLogOfAVoterMeetsTheLearners_…` show it. The three cases of `moves.pml` with `VOUCH_FOR_A_COPY` hold with the loan as a further step.

## What cannot be fixed

A store that does not answer may have the only copy, or nothing. The replicas that do answer are in the same state in both cases. So any rule either waits for that store for good, or can lose what it has.
The gate waits, and `vouch --give-up` is the operator's order to stop waiting for that very store. It keeps its files when it meets the new leader, as after any false word.

## A bug of the instructions

A tester followed the first text of the steps, and vouched while the two stores were still booting. The other voters then called the learner silent, and said that a word would lose its entries, which it did.
The steps now say to wait until no replica says "Not going on". `checks/defects/vouch-right-after-copying-a-learner.js` follows them, and with `--too-early` still shows that loss. The stores that hold the copy then stop, and keep their files.

## Tests

A reviewer asked whether the model's case `NEWCOMER_IS_IGNORED` still needs its own flag. It does: with only that flag removed, and `LAST_INDEX=4`, the model holds.

`testing/models/moves.pml` holds with `VOUCH_FOR_A_COPY`, both with `LEARNER` and with `SHRINK` during a move, and with an operator who may copy the highest log. With `VOUCH_PASSES_OVER_COPIES` it loses an entry in both.
Its logs have only committed entries, so the two cases above, and the further word, are left to the tests.

These fail without the fix: `LearnersCopyTest`, which takes both ways out with real groups, and seven cases of `RestartGateTest` that name a learner or a replica in neither set. So do the two cases of `LearnersTest` in which nobody leads.
`checks/defects/vouch-passes-over-a-learner.js` shows it on real processes, and copies the folder as the documents say.
