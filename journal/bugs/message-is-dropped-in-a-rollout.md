# A TypeScript message was dropped in a rollout

The tester of TypeScript found it.

## How it showed

A message for a method that its receiver's code still lacked became a dead letter at once.

## Cause

No script's message was marked as fitting its sender's code.

## Fix

The worker checks a message's or a call's arguments, and passes its verdict. The host checks those for Java types beside it. A message to a TypeScript type from Java or from another project is checked by one of that type's workers. Going by the method's name would be cheaper, but would hold up a channel for a day behind wrong arguments.

## Cost

A sender parses its arguments once more. A message from Java or another project to TypeScript takes a trip to a Node process. If none is free, the message counts as fitting, and so may wait.

## Tests

`ScriptOutcomesTest`.
