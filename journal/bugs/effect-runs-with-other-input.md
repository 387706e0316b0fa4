# An effect ran with other input than it was given

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/effect-runs-with-other-input.js`, a member that held a subclass ran as its parent class, and under a jar that had renamed
a member the effect ran with null. A call's result was read in the same way. A message lost a comparator, or a subclass that adds no member.

## Cause

Effects and results were read with the mapper that ignores unknown members. Starting an effect checked only that reading it did not throw.

## Fix

- Both are read as stored JSON is: an unknown member is refused, and an absent one is allowed. An effect that a jar cannot read waits.
- An effect is saved as JSON only if that gives the same effect again. Otherwise it is saved in the format of stored values
  (`EffectInputs`). Refusing it instead would have failed everyday effects, such as one with a `Long` in a `Map<String, Object>`.
- JSON shows no trace of a comparator or of such a subclass, so the turn that would send one fails (`SentValues`). That is the sender of
  a message or call made with a method reference, or the callee of a call from an object.

An effect's result needed no change. It reaches its hook as `Json`, which is whole.

## Cost

- Format: version d105f5d5 cannot read an effect in the stored format, and leaves it waiting. Its base64 counts towards the limit of 1 MiB.
- Speed: starting an effect encodes it up to three more times.
- While jars are mixed, a call fails if its result has a member that the caller's jar does not know.

## Tests

`OutgoingValuesTest`, and `GeneratedValuesTest.effect_runsWithWhatItWasGiven_orItsTurnFails`. Both fail without the fix. The script passes.
An independent review found [false refusals](whole-values-are-refused.md), and that [arguments by name](argument-sent-by-name-arrives-changed.md) and [`Json.as`](json-as-drops-members.md) had no check.
