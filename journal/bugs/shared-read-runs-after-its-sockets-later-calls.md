# A shared read ran after its socket's later calls

Found by the tester of the core and the record.

## How it showed

Several sockets sent the same read, which drew `randomId()`, and then a second call. The first call showed a later state than the second. Behind a write it got 503.

## Cause

An edge learns only from the reply that the shared run drew an id. It then sent each other socket's read again, behind whatever that socket had sent meanwhile. That came with the fix for shared ids.

## Fix

If a socket makes a further call while another socket's call is to answer its read, that read is first sent by itself.

## Cost

Of the reads that a socket pipelines, only the last can share a call.

## Tests

`SharedIdsTest`, and the script of this name.
