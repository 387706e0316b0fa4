# Restore fails over a slow link

The tester of the operator's tools suspected it, by reading.

## How it showed

Nobody ran the old code on such a link. It sent about 16 MiB at once, and gave each request 15 s. Below 1 MiB/s they would all time out, and so would their repeats.

## Cause

The number of uploads at once did not depend on the link.

## Fix

`TransferRoom` begins with 1 MiB, and follows the time that uploads take. An object of 20 MB was then restored through a proxy of 300 KB/s in 93 s.

## Cost

A fast link takes about four more round trips to reach its rate. One part of 768 KiB must still arrive within the timeout.

## Test

`TransferRoomTest`.
