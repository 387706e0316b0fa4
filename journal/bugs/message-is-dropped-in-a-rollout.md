# A TypeScript message was dropped in a rollout

The tester of TypeScript found it.

## How it showed

A message for a method that its receiver's code still lacked became a dead letter at once.

## Cause

No script's message was marked as fitting its sender's code.

## Fix

The worker checks a message's or a call's arguments, and passes its verdict. The host checks those for Java types beside it. **Still open:** a message to a TypeScript type from Java or from another project. Only that type's worker can check it. Asking that would make each such turn wait for a further Node process, and going by the method's name would hold up a channel for a day behind wrong arguments. Neither was built.

## Cost

A sender parses its arguments once more.

## Tests

`ScriptOutcomesTest`, which has an expected failure for what is open.
