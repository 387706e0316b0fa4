# Effects waited behind others that computed, although carriers were free

We found it when `DetourTest` failed once in a developer's run. Its proxies had stalled for the very 40 s that `EffectCarriersTest` had taken in the same JVM, instead of its usual half second.

## Cause

A watchdog [adds carriers](busy-effects-stop-all-others.md) when computing effects have taken them all. But the JVM wakes a carrier only when a virtual thread becomes ready, and it has a queue for each thread that starts some.
So one queue was served, and the others waited until a computation ended or further threads came. The watchdog saw free carriers, and did nothing more.
The JVM's own pollers of sockets are virtual threads too, so effects that waited for the network could stall with them.

## Fix

While virtual threads are queued and carriers are free, the watchdog starts as many empty ones, each of which wakes a carrier.
`EffectCarriersTest` now runs alone, since it takes all carriers on purpose.

## Cost

A few empty virtual threads, four times a second, while any are queued.

## Tests

`EffectCarriersTest.effectsComeFromManyThreads…` failed without the fix, after a minute.
