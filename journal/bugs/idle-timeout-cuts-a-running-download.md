# Idle timeout cuts a running download

It was found by the tester of the edge.

## How it showed

A download that outlasted `--idle-timeout` was cut.

## Cause

Sending did not count as use.

## Fix

The deadline is put off if more has been sent since it last passed.

## Cost

A client that stops reading is closed up to one timeout later.

## Test

`SlowDownloadTest`.
