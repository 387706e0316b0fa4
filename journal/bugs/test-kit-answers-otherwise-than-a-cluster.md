# The JUnit extension applied an alarm's call once for each attempt

It was found by a tester of the clients.

## How it showed

An alarm called another object, and threw in its first attempt. A cluster applies that call once, and the extension applied it twice. An argument with half an emoji arrived as `?` (`checks/defects/test-kit-answers-otherwise-than-a-cluster.js`).
From reading, the tester also saw that a socket's messages included those sent after the object had closed it.

## Cause

The extension kept nothing of an alarm's earlier attempts, and turned arguments into a string before it made bytes of them.

## Fix

It now keeps the results of an alarm's calls until that alarm takes effect, writes arguments as bytes, and ends a socket's messages where it was closed.
It does not repeat an attempt's readings of the clock, and so cannot tell changed arguments from honest ones. [Its description](../../docs/objects.md#testing-objects) says so.

Another tester found that a callee's own calls were still applied in each attempt (`checks/defects/test-kit-applies-a-nested-call-again.js`). Those are now kept too.
With `--undone` that script shows a further difference, which stays: the extension lets an attempt take effect that a cluster fails for leaving out an undoing call.

## Tests

`LikeAClusterTest` fails without the fix, and the script exits with 0.
