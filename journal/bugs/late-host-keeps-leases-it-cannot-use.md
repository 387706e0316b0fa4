# A late host kept leases that it could not use

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/late-host-keeps-leases-it-cannot-use.js` one host's round trips grew to 1.5 s. Its objects took no write for as long as that lasted, although every store and two standbys were sound.

## Cause

A shard counts a tenancy from the arrival of each renewal, and the host from its sending. The renewals arrived often enough for the shard, but each had run out by the time that the host heard of it.

## Fix

The host watches how much time each answer leaves it (`LateRenewals`). If that is next to none, even for a batch that was sent a second after the first late answer, it drops its objects and has the shard end the tenancy, as a stopping host does.
It then keeps an empty tenancy, and turns all claimants away until an answer to that is timely. For ten more seconds it [takes objects only if no other host will](restarted-host-is-chosen-too-early.md).

A host that is late before it has a tenancy may never get an answer to judge, since each tenancy has ended when its first batch arrives. That counts as late too, until an answer is timely.

## Cost

If a shard is that slow for all its hosts, they all give up their objects, which start from storage afterwards. They could not have served meanwhile.

## Tests

`LateHostTest` tries round trips from 0.9 to 2.4 s, a late standby, an alarm, and the way back. Nine of its 16 cases fail without the fix.
The script's longest wait was 6.8 s on the fixed code.
An independent review found that a standby which was late before home was lost never declined. It held each call for seconds and was then chosen again, so that a third of the writes failed.
`firstStandbyIsLateBeforeHomeIsLost_theNextTakesEveryName` and `everyHostWasLate_oneServesAsSoonAsItIsTimely` fail without the fix for that.
It also found that a late host was the last resort when every host declined, although it then turns the call away. Such a host now names a lag of 10 s, and edges pass a host over for as long as its lag (`homeIsLateAndTheStandbysCatchUp_homeIsNotTheLastResort` fails without that).

## Several late hosts in line

A call still had to ask each late host once. With three in line, each 2 s away, some of the first calls ran out of time in 27 of 32 simulated runs.
An edge took such a host for down when a ping went unanswered, and chose it again as soon as the late answer came.

An edge now damps that flapping. A host that has come back from silence twice within 10 s is passed over for 5 s, and is the last of the last resorts. No call failed in those 32 runs.
The cost is that a host which pauses twice for a second gets its new objects a little later. It keeps those that it has.
`threeHostsInLineTurnLate_theFourthServesEveryCall` was expected to fail, and passes.

A review had also seen calls fail, in 12 of 32 simulated runs, when all four hosts had been 2 or 2.4 s away and only the last recovered. `allHostsWereLateAndOnlyTheLastRecovers_itServesEveryCall` has that case.
