# Overload, planned moves and failovers at peak

| Item | Outcome |
|---|---|
| [An import stops a shard](bugs/import-stops-a-shard.md) | Fixed earlier. Its script and control passed once each: an old object waited 3.4 s, and no tenancy was lost |
| One burst keeps a shard down | Fixed by the same change. Its script and control passed once each: the longest wait was 9.6 s |
| Claims in a failover | No collapse in one loss of 41,668 objects on full cores: no survivor lost a tenancy |
| [New names have no fair shares](bugs/import-shuts-out-other-new-names.md) | Fixed between methods |
| [An idle standby swamps a restarted host](bugs/idle-standby-swamps-a-restarted-host.md) | Fixed for handovers. Objects without an owner still go to a cold host at once |
| [A full heir takes every object](bugs/full-heir-takes-every-object.md) | Open. Its script took 12.1 s. Time ran out |
| [A loss at peak takes over 10 s](bugs/region-lost-at-peak-comes-back-late.md) | Open, with an account and leads. Time ran out |
| A starved host is handed objects | Open. `busy-object-goes-to-a-cold-host` passed once before handovers were paced, with 3.6 s. It failed once afterwards, on shared cores: under 1% of the load was held up, for 17.9 s or more. The cause is not known, and the pacing has not been ruled out |
| A burst with certificates | Open. One run of the burst's script with certificates, on shared cores, lost no tenancy and recovered by itself. But a write waited 21 s, where 20 are allowed |
