# An alarm gave up without having run

The tester of TypeScript found it.

## How it showed

Of 400 alarms that fell due together, 379 gave up untried.

## Cause

An alarm counted as rung once its arguments were made, before it had a process.

## Fix

The outcome says whether it was an attempt.

## Cost

An alarm whose process is killed every time is tried each second, without a growing pause.

## Tests

`NotRunTest` and `InterruptedWorkTest`.
