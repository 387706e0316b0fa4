# `status` said that nothing was wrong when every edge was drained

A tester of the operator's tools found it.

## How it showed

With every edge drained, `status` printed "Nothing is wrong" and exited with 0. All of them fail `/readyz/edge` then, so no client that comes through a load balancer is served (promise 49).

## Cause

`status` asked only whether some edge was running.

## Fix

It now demands one that is also in service, and otherwise says what to do and exits with 1.

## Cost

A drained edge still answers clients that call it directly. `status` exits with 1 even if all clients do so.

## Tests

`StatusTest.everyEdgeButOneIsDrained_…` fails without the fix.
