# A starved host kept its objects during an upgrade

**Found by** a tester, with `checks/defects/late-hosts/starved-host-keeps-its-objects-during-an-upgrade.js`. No release had it.

**How it showed.** An upgraded host got an eighth of the time, and kept its objects beside idle hosts that still ran 0.4.0.

**The cause.** Those hosts report no room in their answers to pings, and `Successors` read that as having none.

**The fix.** Until the map has the sixth format, an answer with neither room nor lateness counts as room, unless it says that the host is full.

**The cost.** During an upgrade, objects may go to a punctual host that has no idle time.

**The test.** `RespiteTest.successorsOfThePreviousReleaseSayNothingOfRoom_standsAsideAndStaysAside`.
