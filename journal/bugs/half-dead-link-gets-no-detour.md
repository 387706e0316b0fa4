# A link that passes only small packets gets a detour

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

The link between two regions dropped every packet of over 1,400 bytes. Calls across it failed for good, although the third region reached both (`checks/defects/half-dead-link-gets-no-detour.js`).

## Cause

A stalled connection takes no detour while another to the same peer is heard, because the link may just be full. Heartbeats were heard, and each new dial succeeded.

## Fix

[Padded questions and hellos](leader-that-cannot-replicate-stays.md) make all connections on such a route fall silent, and keep new ones from being made. The link then takes a detour as after any cut, and returns only when full packets pass again.

## Cost

Nothing beyond that of the padding.

## Tests

`DetourTest.aLinkPassesOnlyHeartbeats_largeMessagesGoRound_andStayOnTheirDetour` fails without the fix. The script passes, with a longest wait of 6.4 s.
An independent review added `largePacketsAreDroppedInOneDirection_largeMessagesGoRound`, which passes.
