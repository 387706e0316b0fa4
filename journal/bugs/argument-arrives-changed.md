# Some arguments were accepted and arrived changed

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

In `checks/defects/argument-arrives-changed.js`, numbers before a `@JsonTypeInfo` member were rounded or wrapped round, the keys `"7"` and
`"07"` were merged, the key `"200"` became the byte -56, a `Timestamp` lost its nanoseconds, and an unknown `TimeZone` became GMT.

Trying the JDK's other types found more. A `Date` dropped microseconds and took 31 February for 3 March, a `Calendar` lost its zone, a
`Locale` its ill-formed end, and a `Duration` of 1e30 seconds wrapped round. In results a `Pattern` lost its flags, a `Timestamp` key its
nanoseconds, and a relative `Path` gained the host's working directory.

## Cause

The rules for numbers were in a wrapper around the parser. Tokens that Jackson had buffered, and keys, never passed through it. Nothing
checked the types that Jackson reads from text.

## Fix

- Every buffer that Jackson makes hands out parsers with the same rules (`ExactBuffers`).
- `TextRules` has one rule for each type, for values and keys alike. `ExactReaders` applies them, and refuses a map that has fewer
  entries than its JSON has members.
- `ExactWriters` completes or refuses such texts in results and events.

## Cost

A map whose keys are not strings is buffered before it is read. Arguments that used to be changed now get 400. A `Calendar` outside UTC
is written with its zone, which version d105f5d5 refuses to read.

## Tests

`ExactTextsTest`, and `GeneratedValuesTest` with type members and keys of all kinds. Both fail without the fix. The script passes.
An independent review found that a `JsonNode` turned -0.0 into 0.0, because its fractions are `BigDecimal`s. That one number is now a double (`ExactTextsTest`).
