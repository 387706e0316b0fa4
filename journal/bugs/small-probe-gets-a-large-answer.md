# A probe's answer is no larger than the probe

An independent reviewer of [another fix](leader-that-cannot-replicate-stays.md) found it.

## How it showed

It was found by reading the [padding of probes](leader-that-cannot-replicate-stays.md). A probe of about ten bytes, which any node may send through a relay, got an answer of 3 kB. So an edge's key could fill the link between two stores with three hundred times what it sent.

## Cause

Every answer was padded, whatever the question.

## Fix

An answer is padded only if its question has the full padding (`net/Detours.java`).

## Cost

An older build sends no padding and so gets none, which is how its probes always worked.

## Tests

`DetourTest.aPeerSendsASmallProbe_theAnswerThatCrossesOtherLinksIsSmallToo` fails without the fix.
