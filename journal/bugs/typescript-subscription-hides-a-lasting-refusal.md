# A TypeScript subscription that was refused for good retried for ever

## How it showed

A tester of the clients subscribed to an object whose `onConnect` threw, and then with a URL that was too long. No handler was called, and `closed` stayed pending. The Java client ended with the error.

## Cause

A WebSocket does not reveal why its upgrade failed. So the client probes over HTTP, but the probe had no parameters and does not run `onConnect`. The edge sent a `refused` frame only for `Rejected`.

## Fix

The edge sends every lasting failure of `onConnect` as a `refused` frame. The client checks the URL's length itself, and `subscribe` throws if a parameter has a name that the edge takes for itself.
The probe carries the parameters, so it meets a proxy's refusal of them too.

## Cost

A change of protocol: a socket whose `onConnect` fails now gets the upgrade, a `refused` frame and close code 4409, in place of a 500. Clients of the last release understand that frame, though the Java one reports its status as 409.

## Tests

`FailedAdmissionTest`, three tests of parameters in `clients/typescript/test/subscriptions.test.js`, and `checks/defects/typescript-subscription-hides-a-lasting-refusal.js`.
