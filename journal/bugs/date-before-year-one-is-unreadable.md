# A `Date` from before year 1 could no longer be read from JSON

Who found it was not recorded.

## How it showed

By reading, and then by giving both versions the same text. Version d105f5d5 read `"-0043-03-17T12:00:00.000Z"`, which it had written. This one refused it, in stored JSON, effects and arguments alike.

## Cause

[An earlier fix](argument-arrives-changed.md) made the reader strict, so that 31 February is refused. A strict calendar has no year 0 or below.

## Fix

Such a text is checked strictly with a later year of the same length, and is then read as before (`TextRules`). That holds for `Date`, its SQL subclasses and `Calendar`.

## Cost

None.

## Tests

`ExactTextsTest.dateIsFromBeforeYearOne...`, which fails without the fix. A day that such a year lacks is still refused.
An independent review read the rule and found no fault.
