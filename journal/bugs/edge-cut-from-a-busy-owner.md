# An edge that was cut from a busy owner was never served

It was known since [detours](../detours.md) were built, and the guarantees listed it as a shortfall.

## How it showed

In `UnbridgedCutTest` an edge is cut from an object's home region, and no relay joins them. Its calls failed for as long as another edge kept calling, although a standby reached both.

## Cause

After 4 s of silence, an edge has another host contest the lease. The holder gave way only if nobody had called it for 2 s.

## Fix

A host that contests a lease for a call now *insists*. The holder then gives the object up even if it is in use, once it has had it for 3 s, [not counting its first load](insisting-edge-starves-a-slow-loader.md).
The holder's own callers would bring it straight back, so the leader puts other hosts' claims off for a second (`Reservations`), as it already does for names that are being read.
It never puts off the claim of an heir, which may have been told early that it will win. Only the choice of the claimant has changed, so the rules of leases are as they were.

If no host reaches both edges, the object goes to and fro, and each side is served in turn. A socket that only listens does not insist. It is closed after 20 s as before, and resumes at another edge.

## Cost

The object starts from storage at each move. In the simulation it moved 13 to 19 times in a minute of such a cut, since a standby also hands it back home after 5 s. Callers that used to be undisturbed wait for each move, and for about 3 s at a time if no host reaches both sides.
A stolen key of a host or an edge can now take a busy object from its host, where before it could take only an idle one. An edge whose map lacks a new host moves that host's objects too.
`Claim` and `Contested` have a new field each, which older nodes ignore.

## Tests

The case of `UnbridgedCutTest` that was expected to fail now passes. Two more demand that no call of either edge fails in a minute. `HeirsTest` has the heir's claim.
