# Effects that computed kept all other effects of their host from starting

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

While one object had as many effects computing as its host had cores, no other effect there started (`checks/defects/busy-effects-stop-all-others.js`).

## Cause

Effects are virtual threads. One that never blocks keeps its carrier thread, and the JVM has one carrier for each core.

## Fix

`EffectCarriers` doubles the number of carriers whenever all are busy and a probe has found none for 250 ms, up to 1,024, and takes them away again when they are idle. Effects that start meanwhile get the lowest priority, so that they cannot starve the host's loops.
A platform thread for each effect would have been simpler, but a host may run tens of thousands, and most of them only wait.

## Cost

One more thread, which wakes four times a second once a host has run an effect. More than 1,024 effects that compute at once still make the rest wait, until one of them ends or reaches its limit of 30 minutes.

That is open. Two attempts let the watchdog ask computing effects to give way at their loops' stop checks, once by yielding and once by sleeping for 50 ms. Under neither did 1,025 computing effects all start within a minute, so both were undone.

## Tests

`EffectCarriersTest` starts one more computing effect than there are carriers, and fails if the watchdog adds none. The script and its control exit with 0.
`AllCarriersTakenTest` shows what is open, and is expected to fail.
