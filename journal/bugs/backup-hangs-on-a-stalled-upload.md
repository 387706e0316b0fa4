# Backup hangs on a stalled upload

The tester who followed other projects' bug reports found the upload. The tester of the runbook saw a backup hang when its node was lost.

## How it showed

`backup` waited for good when the store stopped reading an upload, or when the node fell silent in the middle of an answer.

## Cause

The JDK has no timeout for a socket's writes, and a request's timeout ends with the response's headers.

## Fix

`StallWatch` ends a transfer that has stopped moving, and the usual repeats follow. All commands talk to nodes through it. A limit for the whole attempt would have failed on slow links.

## Cost

A virtual thread for each request.

## Test

`StallWatchTest` and `S3FailuresTest`.
