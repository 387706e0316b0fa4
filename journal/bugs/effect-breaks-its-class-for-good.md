# An effect could break its class for good

The tester of the fixes to SQL and hosts found it.

## How it showed

A host had no free descriptor just as an effect initialised a class with a static `HttpClient`. Every later effect that used the class failed, until the host restarted.

## Cause

Only turns reported a class that an accident had broken, so the jars were never loaded afresh.

## Fix

`Effects` reports it too, and that run is no attempt.
That alone left the script failing: the reload came within the fault, the class broke again, and the next reload was a minute away. A reload without a free descriptor may now be repeated after 5 s.

## Cost

An effect whose class always breaks in such a way waits, and does not fail.

## Tests

`HostFaultsTest.noDescriptorIsFreeAsAnEffectInitialisesAClass_itWorksAfterAReload`, and the script of this name.
