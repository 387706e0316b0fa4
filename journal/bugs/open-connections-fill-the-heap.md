# The limit on connections allowed more than the heap could hold

Who found it was not recorded.

## How it showed

By measuring. An idle connection of HTTP/2 takes 10 KB of heap before its table of headers, and so does a socket with a room of its own on a node with all roles. With a high limit on open files, those alone would nearly fill the heap.

In the same attack, 3,000 requests with 16,000 empty headers each kept an honest write waiting for over 15 s.

## Cause

The default for `--max-connections` gave each connection 12 KiB, and all of them together the whole heap. Headers were limited only in bytes.

## Fix

Connections may take half of the heap. Each counts as 10 KiB, and one of HTTP/2 as 40 KiB. A request has at most 256 headers. In that attack the honest write then waited for 1 s at most.

## Cost

A heap of 1 GiB takes 52,000 connections, or 13,000 of HTTP/2, where it took 87,000. The limit on headers is new.

## Tests

`PortGuardTest` checks the new sums, which the old code did not have. The case on tiny headers in `RequestMemoryTest` fails without the fix. The heap was not filled in a run, since that machine allowed a process only 20,000 open files.
