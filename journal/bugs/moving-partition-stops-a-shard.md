# A group of two voters is down if one dies before the third votes again

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

c was cut off for a minute, so that a and b went on as [the only voters](../two-voters.md). Then a crashed, and the cut ended. b and c were up and connected, and served nothing until a was back: `checks/defects/moving-partition-stops-a-shard.js`.

## Cause

Giving c its vote back needs both of the two voters.

## Fix

Only an orderly stop is fixed. If one of two voters is asked to stop while the third answers, its process waits until the third votes again (`OrderlyStop`), for up to 8 s.

## What remains impossible

After a crash, no design has all three of these properties.

1. While the third is away, one survivor can restart beside the other with any disk, and needs no operator.
2. If its partner is silent, a survivor goes on with the third by itself.
3. One old or empty disk loses no acknowledged write.

b cannot tell whether a has crashed or is cut off, so by 2 it also goes on with c while a runs. Let b and c commit a write. Then b restarts with an empty disk, and reaches a but not c.
What a and b now see is just what they would see if b had been down all along, and c still away. By 1 they go on, without that write, which breaks 3.
`testing/models/moves.pml` finds this run with `SURVIVOR_TAKES_OVER`.

These ways around it do not work:

- *Take a refused connection as proof that a is dead.* A firewall or a proxy refuses connections to a process that runs.
- *Let a stop speaking for b once b has been silent for long enough to have gone on.* That time must be under 10 s, so 1 would fail for every restart that takes longer, and safety would rest on clocks.
- *Record the change with the coordinators.* Their own group has shrunk in the same way, and can forget in the same way. And 1 would then need them.
- *Never shrink.* That gives up 1: every crash during an outage of days would need an operator. Whoever prefers this can set a very long `--shrink-after`.

We keep 1 and 3. The window lasts from the 45th second of an outage until the third has caught up. `./tenure vouch` on the survivor ends the wait, and is safe if its partner's process has really ended.

## Cost

Stopping one of two voters takes longer while the third is catching up, and about a second longer while it is silent.

## Tests

`OrderlyStopTest.theThirdHasJustReturned_…` shows the orderly stop. The script kills its node, and is still expected to fail.
An independent review found that the stop took the third for silent if it answered a quarter of a second later than the partner. It now gets five probes, and `StopBesideTwoVotersTest` failed before.
