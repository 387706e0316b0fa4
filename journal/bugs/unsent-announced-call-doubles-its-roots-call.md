# A call that was announced and never sent doubled its root's

The tester of the keys of independent calls found it. No release has it.

## How it showed

A callee announced an independent call, and was given up before it sent it. Its root made a like call, and the retry made that again.

## Cause

The announcement took a number from a series that all callers shared.

## Fix

Each calling object has a series of its own.

## Cost

An object that is called twice still shares one series between its turns. A retry then applies no more calls than an attempt without timeouts would have made.

## Tests

`TurnOutputTest.aCalleesCallIsAnnouncedButNeverSent_itsRootsCallAppliesOnce`.
