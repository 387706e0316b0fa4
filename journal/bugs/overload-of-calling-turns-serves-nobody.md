# An overload of calling turns serves nobody

A tester found it. It is open.

## How it shows

A method reads 40 objects of 1 KB on its own host. 150 clients get about 95 answers a second. With 3,000, no call succeeded in 30 s and none got 429, in two of two runs.

## Cause

By reading, each caller's queue has one call, and its turn waits without a thread. So neither `Backlog` nor `HostAdmission` reports any pressure to the edge. Nothing limits the turns that wait for calls, and callees serve reads in the order of their arrival. Every turn gets a part of the way, and loses its work at its deadline.

## Test

`checks/defects/limits/overload-of-calling-turns-serves-nobody.js`.
