# A cached answer failed every second turn

The tester of calls found it.

## How it showed

An object kept another's answer in a plain field, and then made a second call. Its turns gave 200 and 500 by turns.

## Cause

The first run had the used instance, with the field filled. Later runs had a new one, and so began with another call.

## Fix

A run on a used instance that reaches a call is thrown away, and the turn runs again on a new instance before it calls.

## Cost

A turn that calls runs its code up to the first call once more.

## Tests

`TurnOutputTest.anAnswerIsCachedInAPlainField_everyTurnSucceeds`.
