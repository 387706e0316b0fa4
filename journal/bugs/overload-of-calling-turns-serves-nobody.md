# An overload of calling turns serves nobody

A tester found it.

## How it showed

A method reads 40 objects of 1 KB on its own host. 150 clients get about 95 answers a second. With 3,000, no call succeeded in 30 s and none got 429, in two of two runs.

## Cause

By reading, each caller's queue has one call, and its turn waits without a thread. So neither `Backlog` nor `HostAdmission` reports any pressure to the edge. Nothing limits the turns that wait for calls, and callees serve reads in the order of their arrival. Every turn gets a part of the way, and loses its work at its deadline.

## Fix

When 32 turns of a method run out of time together although their calls were being answered, their loop limits the open turns of that method to as many as it has lately finished in 5 s (`CallingTurns`). Further ones are turned away as overloaded at their first call. Each turn that finishes raises the limit, and the limit ends once it has refused nothing for 10 s.
A turn that spent most of its time on one call sets no limit, so a callee that is down costs no other caller its place. Called turns are never limited in number, since their roots are.

A first version kept at least 32 places, and raised the limit for turns of any length. In the simulation it fell back into time-outs every 45 s, and served 60% of the capacity.

A tester then showed that one turn with too many calls throttled its method for all objects, since a single time-out set the limit (`limits/one-turn-that-times-out-throttles-its-method-for-all`). That is why it takes 32.

## Cost

The limit needs evidence, so the first ten seconds of such an overload still end in time-outs. If 32 turns of one method on one loop are each too long, its sound turns are limited too, until their successes have raised the limit.

## Tests

`CallingOverloadTest`, and `checks/defects/limits/overload-of-calling-turns-serves-nobody.js`.
