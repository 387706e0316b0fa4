# A third replica that was behind let two forgetful voters go on, and writes were lost

A second tester found it within minutes of [the fix that caused it](two-voters-ignore-a-third-that-has-every-write.md). It was never released.

## How it showed

a and b were the only voters, and c died while it caught up. Then a started without its volume, b with an old disk, and c with its own. The shard went on from c's log, and a counter fell from 8,721 to 631.
Before that fix it had waited for a's disk.

## Cause

The gate waits if some entry is known to be committed that no voter has. c knew of such entries, which proved that b was old. But c's log now counted as a voter's, and it always covers what c knows.
Commits had not waited for c, so its log says nothing of where they ended.

## Fix

Beside two voters, that test goes by the voters' own logs and those that they have set aside (`ProbeRound.doVotersReach`). The third's log still sets the floor, so a log that was lent to it comes back, and a `vouch` goes on from it.
This only adds waiting to the rules that `testing/models/moves.pml` checks. That model has no index of commits, so it did not see the loss.

## Cost

Two voters with old disks wait for a newer disk or for `vouch`, even if the third happens to have every write. Nobody can know that it has.

## Tests

`RestartGateTest.theThirdKnowsOfCommits…` fails without the fix. `checks/defects/third-that-is-behind-opens-two-forgetful-voters.js` showed the loss, and now passes.

The second tester reran that script, also with a third that stays up, and the shard waited and lost nothing. To give the missing writes up, an operator must `vouch` at all three replicas, and each of them asks for that.
A later review found [three more such cases](third-that-is-behind-in-three-more-ways.md).

That script sometimes could not be set up, and said that c had got its vote back. A leader takes a replica for caught up once it lacks at most 1,000 entries, and the script counted only bytes. On a busy machine many writes share an entry, so the whole log could be within that margin.
Larger batches reproduced it. The script now ends its backlog with 1,000 single writes. Its faults and its verdict are unchanged.
