# A member with `@JsonMerge` lost an entry of its map

A reviewer suspected it from reading, and a test showed it.

## How it showed

An argument had a member `@JsonMerge Map<Integer, String>`. It took `{"7":"a","07":"b"}` as one entry, where any other map refuses that.
A value that replaced one of such a map's defaults was not checked either: a leap second became the second before, and a URI lost its spaces.

## Cause

Merging enters a reader by another method. [An earlier fix](declared-names-are-refused.md) covered that method only for variants.

## Fix

The readers of maps, of times and of other texts now check there too. A merged map may hold entries already, so its reader compares the keys that were given, and not the map's size. A tester showed that it must use a sorted map's own order for that.

## Cost

Requests that relied on these conversions get a 400. A copy that is made to look ahead keeps a list of each object's names, where it kept their number. That was not measured.

## Tests

Seven cases of `MergedMembersTest` fail without the fix. The others show that merging still keeps the defaults.
