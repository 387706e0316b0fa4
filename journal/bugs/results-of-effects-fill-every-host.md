# The results of one object's effects ended one host after another

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

1,500 effects returned 1 MB each, faster than `onEffect` took them. The host ran out of memory, and so did the next owner, which ran them all again (`checks/defects/results-of-effects-fill-every-host.js`).

## Cause

The limit of 64 counted only running effects. A finished one's result was held, twice, until its hook had run, and was in no account.

## Fix

Results are held once, and `EffectResults` counts them for the object and for the process. An object starts no effect while 8 MiB of its results wait. Results of an earlier [stage](full-outbox-stops-a-pipeline-for-good.md) do not count against a later one, whose
work may be what their hooks wait for.

The process allows a sixth of its heap. Nobody knows a result's size beforehand, so near that limit each object runs one effect at a time, and a result that does not fit is dropped. So is a large one whose hook fails just then, or
broken objects would keep the room from sound ones. Such an effect runs again later under the same key, as after a failover.

## Cost

Under that pressure an effect may run again with no failover. An object whose hook keeps failing on 8 MiB of results starts no more effects until that is mended.

## Tests

`EffectResultsTest`, whose two cases fail on d105f5d5. The script exits with 0.
An independent review read the accounting against closing and dropped results, and found no fault.
