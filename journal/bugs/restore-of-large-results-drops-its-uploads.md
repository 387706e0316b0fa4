# A restore of several very large results failed over a slow link

It was found by a tester of the operator's tools.

## How it showed

A backup held twelve results of 14 MB under their keys. Over a link of 50 Mbit/s, `restore` sent over 300 MB and gave up, blaming a missing leader (`checks/defects/restore-of-large-results-drops-its-uploads.js`). Nothing was lost.

## Cause

The command sends eight files at once, and a large question in parts. A node keeps 48 MiB of unfinished questions, and drops the oldest to make room. Each that was dropped began again, and pushed out the others.

## Fix

The command has at most 36 MiB of such questions under way (`HttpRelay`).

Another tester showed that a question then gave up at its first failure, since its time in that queue had used up `--patience` (`checks/defects/restore-gives-up-after-one-reset.js`). The patience now begins at the first failure.
That alone did not get the script through, since the second try went to another replica, which declined. After trouble with the relay, the same replica is now asked again.
A third tester showed that this at first held for a failed fetch of the map too, so that a backup behind a balancer kept asking a dead replica (`backup-keeps-asking-one-replica.js`, `StartingClusterTest.aReplicaDeclines…`).

## Cost

Only two of the very largest rows travel at a time. On a link so slow that one try outlasts `--patience`, a question gets only two tries.

## Tests

`LargeQuestionsTest` and `StartingClusterTest.aQuestionFails…` fail without the fix, and the scripts exit with 0.
