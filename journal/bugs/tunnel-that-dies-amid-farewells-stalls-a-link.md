# A tunnel that dies amid its farewells stalls a link for over ten seconds

## How it showed

In one run of schedule 6, a group with two voters acknowledged nothing for 13.6 s. Its leader reached the other voter through a tunnel. The direct route came back, and in the same moment the relay's route to that voter failed in one direction. The voter changed to the direct route after 2.6 s, and the leader 11 s later.

## The cause

A direct connection waits until the tunnel has ended with farewells, and the link's messages wait with it. A farewell must be answered within 3 s, but any frame counts as that answer. A connection that has said farewell sends nothing, so after such a frame it looked idle, and an idle one is questioned only after 10 s of silence. The trace shows no frames, so this was inferred from its times.

## The fix

A connection that has said farewell is questioned after 2 s of silence, as one that is sending is. `IdleLinkTest` fails without that. The schedule passed afterwards, but it took another course from its first second, so that shows little.
