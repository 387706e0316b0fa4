# A former edge ran turns without the secret behind random ids

The tester of the record found it by reading.

## How it showed

In a unit test, a host whose map was an edge's claimed objects and ran a turn. `randomId()` would have used a secret of that process alone, so a retry elsewhere would have drawn other ids. It was not tried on a cluster, where work would have to reach the node before the answer to its first report.

## Cause

A node starts from its saved map, and [an edge's has no secret](edge-knows-the-secret-behind-random-ids.md). Nothing made the host wait for the whole one.

## Fix

Until then, a host answers calls with `NOT_HERE`, puts off wake-ups, and claims nothing ahead.

## Cost

Such a host serves only once a store or a coordinator has answered it.

## Test

`HostAdmissionTest.theMapIsStillAnEdgesWithoutTheIdSecret_nothingIsClaimedOrRunUntilTheWholeOneComes`.
