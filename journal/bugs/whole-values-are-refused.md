# The new checks of effects and messages refused values that arrive whole

## How it showed

An independent review of [those checks](effect-runs-with-other-input.md) found four things that version d105f5d5 had done and that now failed.

- A pending effect never ran, and a call's result was refused, if a custom serializer in it wrote an extra member.
- An effect was refused if it had both a member that only JSON can carry, such as an `InetAddress`, and an array or an ignored member.
- A message was refused for a member that `@JsonIgnoreProperties`, or `@JsonIgnore` on a getter, keeps out of its JSON.
- In unit tests, `replaceEffect` could not read an effect that was saved as a stored value.

## Cause

Every unknown member counted as a loss. A record's `equals` judged the whole effect. Only a field's own annotation was looked at. The stand-in read plain JSON.

## Fix

An unknown member is let through if writing the value gives the same JSON again (`WholeReading`). Such an effect is compared member by member.
Jackson is asked which members it ignores (`IgnoredMembers`). The stand-in reads an effect as a host does.

## Cost

None. An effect of version d105f5d5 that really has more members than its class, because it held a subclass, still waits for a jar that can read it.

## Tests

`OutgoingValuesTest` and `BetweenObjectsTest` have a case for each, which fails without the fix. There is no script.
