# A sound host stayed aside and unready for minutes

**Found by** a tester, with `checks/defects/late-hosts/sound-host-stays-aside-and-unready.js`. No release had it.

**How it showed.** A host lost its CPU for 3 s, six times. After the spells `/readyz` failed for 4, 6, 12, 25, 49 and 97 s, although the host was sound.

**The cause.** `Respite` doubled its pause with each relapse, up to five minutes, and ran no probe until it had passed. That was old, but `/readyz` now fails meanwhile.

**The fix.** The pause ends after 30 s at most, and the manual names it. `/readyz` still fails through it, since other hosts carry the load and must not be stopped.

**The cost.** A host that passes its probes and then relapses can move its objects twice in about 35 s.

**The test.** `RespiteTest.manyRelapses_aSoundHostIsBackAfterHalfAMinute`.
