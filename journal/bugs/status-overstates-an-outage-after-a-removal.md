# `status` overstated an outage after hosts were removed

## How it showed

A tester of the operator's tools removed both hosts of a cluster. `status` called an outage of 14 s one of "94 s or more".

## Cause

The coordinator forgets a removed node, and then counted its silence from the moment when it began to hear reports itself.

## Fix

It remembers when a removed node last reported, only to show that. The outage of a shard without a host is also dated no earlier than the silence of any removed host, since that may have served it last.

## Cost

The coordinator keeps one number for each node that was removed while it led.

## Tests

`UnheardNodeTest`, and `StatusTest.aShardsLastHostWasRemoved_…`.
