# A passing quarantine ended a subscription for good

## How it showed

A tester who tried to break [an earlier fix](typescript-subscription-hides-a-lasting-refusal.md) cut a TypeScript subscriber's connection while the object was quarantined. Its next socket got `refused`, though `onConnect` had not run. The Java client had always ended there, on the 500.

## Cause

The host answered the request for admission with `object_failed`, which an edge cannot tell from a failure of `onConnect`.

## Fix

The host postpones that request, as it does a message. The upgrade gets a 503 that may be retried, so every client tries again.

## Cost

A change of protocol: that 503 was a 500. A host that still runs d105f5d5 gives the old answer, which ends the subscription.

## Tests

`FailedAdmissionTest`, and `checks/defects/quarantine-ends-a-subscription.js`.
