# A shared read ran after its socket's later calls

Found by the tester of the core and the record.

## How it showed

Several sockets sent the same read, which drew `randomId()`, and then a second call. The first call showed a later state than the second. Behind a write it got 503.

## Cause

An edge learns only from the reply that the shared run drew an id. It then sent each other socket's read again, behind whatever that socket had sent meanwhile. That came with the fix for shared ids.

## Fix

While another socket's call is to answer a socket's read, its further calls wait at the edge. Behind more than eight, the read is sent by itself.

At first any further call had that effect. The tester of that fix showed that a crowd with two reads each then overloaded its object (`record/crowd-that-makes-two-reads-is-refused`).

## Cost

A call behind a shared read waits for one more round trip to the owner.

## Tests

`SharedIdsTest`, and the script of this name.
