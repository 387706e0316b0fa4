# A map's put could replace a JSON value that its jar could not read

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

It was admitted in `docs/values.md`. Version 0476bc1 stored an entry with a member that the present jar lacks. A `put` replaced it and
dropped that member, although a `put` over a value of the newer format is refused in that case.

## Cause

A `put` skips reading the old value if the map's fingerprint says that the same type wrote all of it. A map without a head key was taken for
an empty one, and got that fingerprint. But 0476bc1 wrote entries without a head.

## Fix

A map gets its fingerprint only if it has no entries. Version d105f5d5 has already recorded false fingerprints, which look like true ones,
so fingerprints are now computed differently and none of the old ones matches.

## Cost

Speed. A map that an earlier version wrote reads an entry before replacing it, until the map is cleared. That is one more round trip to
storage if the entry is not in memory. The first `put` into a new map needs one too, unless all of the object's state is in memory.

## Tests

`ShapeChangeTest.putOverJsonOfAnEarlyRelease_readsItFirst` and `fingerprintThatD105f5d5RecordedBesideSuchJson_isNotTrusted`. Both fail without the fix. There is no script.
