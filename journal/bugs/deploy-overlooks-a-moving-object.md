# Deploy overlooks a moving object

It was found by the tester of the operator's tools.

## How it showed

A jar without a type was accepted while that type's only object was moving, and the object then got 404.

## Cause

The check had a listing of its own, which knew nothing of moves, transfers or dead letters.

## Fix

It asks `ObjectLister`. That listing waits for no verdict, because a verdict may need a host that serves nothing until this deploy. The check also leaves out shards that are not founded, which could hold up a rollback.

## Cost

One more round trip for each type. A type with only dead letters needs `--without`. The command's last step still waits for an unfounded shard, since a host may already have marked it.

## Test

`StaleAnswersTest`.
