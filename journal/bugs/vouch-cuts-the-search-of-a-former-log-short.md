# `vouch` cut short the search for where a former log meets a peer's

The author of [an earlier fix](vouch-gives-up-a-former-log.md) saw it in the code, and a test then showed it.

## How it showed

a had set its log aside, and b was gone for good. The log of c ended with entries that a later leader had replaced, so a had to search for the entry at which the two parted.
An operator ran `vouch` meanwhile. The group went on from the log of c, without the last writes.

## Cause

`vouch` waited only while some log was changing. The search goes on by a MiB every 5 s, and changes no log until it succeeds.

## Fix

A replica says in its answers that it is searching, for as long as each offer goes further than the last (`FormerLog.isSearching`). Every gate counts that as progress. A search that has gone through the whole log, or is stuck, does not count.

## Cost

Availability. `vouch` takes up to 5 s longer for each MiB that the peer does not know to be committed. `Answer` has a new field, which an older node ignores.

## A slow link, a pause or a restart

A tester of that earlier fix saw in the code that `vouch` also gave a former log up if one MiB of it took over 8 s to arrive, or its receiver paused for so long. A longer wait would only have moved the limit.
A test then showed a third way. A restart of the lender voids its answers, and a pending `vouch` took it for a silent peer at once.

Time alone now gives nothing up:

- A receiver says when an offer was of no use (`FormerEntriesDeclined`). Once it has declined every offer of the search, the lender names that log as unmet in its answers (`LendingOffers`).
- A gate that has been vouched for waits while any lender may yet take any log further (`ProbeRound.borrowers`).
- `vouch` does not give up a peer that had answered by then, or has answered since.
- No gate can tell a receiver that has died from one that has paused. So after a minute without progress, `status` names both nodes and asks for a second `vouch`. One that comes sooner changes nothing.

This costs a new message and a new field, which an older node ignores. If the lender or a receiver is gone, or runs an older version, the group needs a minute and a second word where it needed 10 s.
`testing/models/moves.pml` needed no change, since it always assumed that `vouch` waits until no former log can be passed on further.

## Tests

`DerivedDataTest.…andTheSearchForWhereTheLogsPartIsLong_…` and `…andTheLogIsLongOnItsWay_…` lose the writes without the fixes. `…andTheThirdDeclinesEveryOffer_…` shows that one word is still enough if the logs do not meet.
`RestartGateTest` has the pause, the restarts and the second word. Its case `…itGoesOnOnlyOnceThatHasEnded` used to end the lending by a time-out, and now does so by the lender's word.
`checks/defects/vouch-gives-up-a-slowly-lent-log.js` shows the slow link on real processes, where 3,840 of 14,461 writes were lost without the fix.
