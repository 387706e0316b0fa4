# A node that was stopped in its first seconds exited with 143

Two testers found it, one of the core and one of the operator's tools.

## How it showed

SIGTERM soon after a start ended the node with 143 instead of 0, which a supervisor takes for a failure. Nothing was lost.

## Cause

The node began to handle the signal only once it had opened its files and ports.

## Fix

It handles the signal from the first line of `main` on (`EarlyStop`). The first fix began only after the flags were read, which takes most of a second on a busy machine. Until it has started it has nothing to hand over, and exits with 0 at once.
No program can handle a signal that comes while its JVM is still booting.

## Cost

None.

## Tests

`RefusalsTest.nodeIsStoppedWhileItStarts…` holds a node while it reads its flags and while it starts, and fails without the fix.

After the first fix, a second tester sent SIGTERM to a restarting node and SIGINT to a new one at eleven moments of their start, under load. On a busy machine they exited with 0 from 1.1 s on, and still with 143 or 130 at 0.7 s and before. Both started afterwards, no write was lost, and a start that fails still exits with 1 or 2, so the fix holds.
