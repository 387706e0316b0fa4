# Overload, planned moves and failovers at peak

| Item | Outcome |
|---|---|
| [An import stops a shard](bugs/import-stops-a-shard.md) | Fixed earlier. Its script and control passed once each: an old object waited 3.4 s, and no tenancy was lost |
| One burst keeps a shard down | Fixed by the same change. Its script and control passed once each: the longest wait was 9.6 s. On a busier machine, where the shard barely carried its steady load, it failed twice with 24.5 and 26.6 s, though no tenancy was lost. Hosts then pass new names to standbys, which only contest the shares of the same full shard |
| Claims in a failover | No collapse in one loss of 41,668 objects on full cores: no survivor lost a tenancy |
| [New names have no fair shares](bugs/import-shuts-out-other-new-names.md) | Fixed between methods |
| [An idle standby swamps a restarted host](bugs/idle-standby-swamps-a-restarted-host.md) | Fixed for handovers. Objects without an owner still go to a cold host at once |
| [A full heir takes every object](bugs/full-heir-takes-every-object.md) | Improved, but open. The window of claims no longer holds the far heir back. The script took 10.6, 10.8 and 8.0 s, against 14.2 s on the same busy machine |
| [A loss at peak takes over 10 s](bugs/region-lost-at-peak-comes-back-late.md) | Four causes are fixed. On six cores of a busy machine, a fifth of peak was back after 10.0 and 11.3 s, against 18 s before. So it is still open there |
| A starved host is handed objects | Open. `busy-object-goes-to-a-cold-host` passed once before handovers were paced, with 3.6 s. It failed once afterwards, on shared cores: under 1% of the load was held up, for 17.9 s or more. On cores of its own it then passed four times, with at most 3.2 s. The cause of the one failure is not known |
| A burst with certificates | Open. One run of the burst's script with certificates, on shared cores, lost no tenancy and recovered by itself. But a write waited 21 s, where 20 are allowed |
