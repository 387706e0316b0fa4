# Restoring one object rings an alarm twice

It was found by the tester of the operator's tools.

## How it showed

Alarms that fell due during the upload rang in the live object and again in the restored one, in spite of `--due-alarms=drop`.

## Cause

The command decided which alarms were due as it read the backup, but the object serves until the last piece arrives.

## Fix

The request carries the operator's choice, and the host applies it by the time of the commit that decides the restore. Without a choice, the host gives the restore up once an alarm is due.

## Cost

Until format 4, an object with alarms is restored only with `--due-alarms=ring`.

## Test

`ObjectRestoreTest`.
