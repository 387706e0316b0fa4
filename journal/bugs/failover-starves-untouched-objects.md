# A failover onto a busy host starved the objects that were not lost

The authors had admitted it themselves, before the review of d105f5d5 that made the list of known bugs.

## How it showed

A region froze, and the heir of its 30,000 objects had a sixth of a core. Writes to the heir's own objects waited 14 to 24 s (`checks/defects/failover-starves-untouched-objects.js`).

## Cause

The host refused new work at a delay of 0.6 s and recovery at 1.5 s, and recovery held the delay between the two. The edge's limit governs only new work, but shrank to 16 calls for the pressure that recovery made.
It then opened slowly, because the [longer commits](longer-commits-pass-for-overload.md) kept up some pressure.

## Fix

- While its loop is late, a host takes calls out of its mailbox into the `FairIntake`, where recovery and new work are served in turn. It no longer refuses by class, but only calls that have waited there for 7 s.
- The pressure on new work stays under the target while new work is less than half of what the host serves, or under 1,000 calls a second on a loop that is less than 250 ms late (`LoadShares`).
- An edge's first three writes to a new owner, which its limit exempts, now tell the host that they are recovery.

Without the intake, and with all calls in order of arrival, the wait was 10.1 s.

## Cost

An heir that has no other host to pass objects to gives half of its calls to its own objects, so the lost ones come back later. No format or protocol changed.

## Tests

`HostAdmissionTest`. An independent review took the intake out, and saw both cases about a flooded loop fail.

The script passed with a wait of 5.5 s while the heir took every object, and the last of those was back after 35 s. A copy of it that also read metrics had 8.4 s, when the intake still refused after 5 s.
With an heir that [passes claims on](full-heir-takes-every-object.md) it passed with 3.7 s, and the last lost object was back after 16.5 s. So the 10 s do not yet hold for both kinds of object in one run on that machine.
