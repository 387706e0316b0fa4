# A test of refilling counted pieces that a stopped replica had asked for

`RefillTest.replicaRestarts_…` failed on overloaded cores, with 150 ms added to each message to c. With 300 ms it failed in one of five runs.

## Cause

The fault was in the test. It stops c half way through a download, and counts the bytes that are delivered. It lifted its limit on pieces straight after the stop, when answers to the stopped process could still be on their way. Those were counted, although the new process had resumed at the right place.

## Fix

The limit stays until the new process has its listing and reports the half that it holds. The sender answers in order, so no older piece can follow. The bound on the bytes is the same.

## Cost

The test takes two seconds longer.
