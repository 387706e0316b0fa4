# A repeated restore of the latest moment is refused

A tester found it.

## How it showed

`restore --at latest` from a live cluster's archive was cut short. The same command then said to start a new cluster.

## Cause

It chose the moment before it asked what the cluster had begun.

## Fix

The map records that the moment was asked for as the latest, and a repeat takes that moment and its cluster. A restore that was begun with a time is not mistaken for one of the latest.

## Cost

With `latest`, the new cluster is founded before the archive is read.

## Test

`DivergedCopyTest`.
