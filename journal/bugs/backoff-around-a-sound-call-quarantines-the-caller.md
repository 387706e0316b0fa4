# A backoff around a sound call quarantined the caller

The tester of the clients and connectors found it.

## How it showed

A TypeScript method retried a call with pauses of 2 and 4 s. Each turn got 500, although the callee never failed.

## Cause

The code caught the error that ends its run, and slept. [A failed run was cut off](retry-around-a-sound-call-quarantines-the-caller.md) only when it used its object again.

## Fix

The timers of a failed run fall due at once, and its `Atomics.wait` returns. If it is still waiting after 200 ms, its process ends.

Merely dropping the run would leave a module's lock held. Always ending the process would cost a new one for each call.

## Cost

It uses two private fields of Node's timers. Should they go, such a run costs 200 ms and a process. A pause that spins on the clock is still waited for.

## Tests

`refusals.test.ts`.
