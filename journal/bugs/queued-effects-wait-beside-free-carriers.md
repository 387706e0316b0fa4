# Effects waited behind others that computed, although carriers were free

We found it when `DetourTest` failed once in a developer's run. Its proxies had stalled for the very 40 s that `EffectCarriersTest` had taken in the same JVM, instead of its usual half second.

## Cause

A watchdog [adds carriers](busy-effects-stop-all-others.md) when computing effects have taken them all. But the JVM wakes a carrier only when a virtual thread enters an empty queue, and it has a queue for each thread that starts some.
So one queue was served, and the others waited until a computation ended or further threads came. The watchdog saw free carriers, and did nothing more.
The JVM's own pollers of sockets are virtual threads too, so effects that waited for the network could stall with them.

## Fix

While virtual threads are queued and carriers are free, the watchdog has up to 16 new threads each start an empty one. Those mostly land in empty queues, and wake a carrier.
A first version started them from the watchdog's own thread, whose queue was stuck too, and the test still failed.
`EffectCarriersTest` now runs alone, since it takes all carriers on purpose.

## Cost

Up to 16 short threads, four times a second, while any are queued.

## Tests

`EffectCarriersTest` now starts its effects from many threads, and then failed without the fix. They keep their carriers in a native sleep, since spinning at a low priority took up to a minute on a busy machine.

A second tester ran up to 36 computing effects beside effects that used the network, on a host with two carriers. All began within 3 s, so the fix holds. The rewritten test is stricter than the old one: without the wake-ups it did not finish in 20 of 20 runs of 6 s, where the old one always passed, and with them it passed 80 of 80 runs with 1 to 64 carriers.
