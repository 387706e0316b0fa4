# A socket's interrupted call could be overtaken

The tester of the second record found it by reading.

## How it showed

A socket's call that is turned away after an independent call is answered `INTERRUPTED`, and the edge resends it. The socket's next call could be on its way already, and then ran first. Nobody has seen this in a cluster.

## Cause

The host stopped a subscription only after `OVERLOADED` and `EXPIRED`, which `Request.reply` had replaced.

## Fix

After `INTERRUPTED` the subscription takes no further call. We first ended it outright, but that can start a presence hook while a tenancy abandons its output.

## Cost

None: the edge subscribes again after that answer anyway.

## Test

`HostAdmissionTest.aSocketsCallIsInterrupted_theNextDoesNotOvertakeItsResend`. It gives the answer itself, and does not stage the conflict.
