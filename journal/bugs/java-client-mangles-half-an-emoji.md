# The Java client sent half an emoji as "?", and could not read one in a member's name

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

Puts of the ids `a\ud83d` and `a\ud83e` were acknowledged, and the board had one shape, `a?`. After a put of such an id over HTTP, the Java client could not read
the board at all (`checks/defects/java-client-mangles-half-an-emoji.js`).

## Cause

The client wrote JSON as characters, and the JDK replaced the lone surrogate when it made UTF-8 of them. And Jackson refuses the escape of a lone surrogate in a member's name, though hosts write one.

## Fix

The client writes bytes, for which Jackson escapes the surrogate. Before it reads a result, an event or an error, `SurrogateEscapes` turns such escapes back into characters, which
Jackson takes. `Json.parse` and `Json.as` do the same, since they could not read what `Json.of` had written.

The TypeScript client put U+FFFD for half an emoji in a subscription's `parameters`. It now throws, as it does for a name.

## Cost

None.

## Tests

`CallsTest.argumentsAndResultHaveHalfAnEmoji_…` and `rejectionHasHalfAnEmojiInAName_…`, and "a parameter with half an emoji is refused" in `subscriptions.test.js`. All fail on d105f5d5.
The script exits with 0.
