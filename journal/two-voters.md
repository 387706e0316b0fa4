# Two voters while a region is away

## The problem

A replica that restarts cannot tell whether its disk is old, so its [restart gate](old-and-empty-disks.md) waits to hear from both peers. While a region
was lost, any restart in one of the other two therefore stopped every group, until an operator ran `./tenure vouch`. A region can be away for days,
and processes restart in that time. The operator's word also gives up P6, at just the moment when people are restoring things from backups.

## Options

| | Trouble |
|---|---|
| Trust a disk that was shut down cleanly | A copy of that disk looks just as clean. It does not help after a crash either |
| Seat a new replica in one of the two surviving regions | Two replicas in one region are a quorum, which breaks P1 |
| Seat a new replica in a fourth region | It is right where there is one, and repair already does it after `--repair-after`. Most clusters have three regions |
| Record in the log that the third is far behind | The third could catch up and be counted again at any moment, so the record needs the same care as a change of voters |
| **Make the two survivors the only voters** | The group needs both of them until the third votes again |

Only the last was built. With two voters, each holds every committed entry. The gate's existing rule, to hear from somebody in every quorum, then asks for the
one peer that is there. The third replica stays in the map and keeps its files. The coordinator takes no part, so this works for the coordinators' own group too.

## The design

- **Shrinking.** The leader drops a voter that has given no sign of life for 45 s, if the other follower is keeping up. An answer to a probe is a sign of life,
  so a replica that is slow, refilling or held by its gate keeps its vote. The leader's own pauses count for at most a second each.
- **Growing.** The map still wants three voters, so the code that carries out moves adds the third again as soon as it answers. If the map has given the seat to a
  new replica meanwhile, that one is added instead.
- **Both changes use a joint configuration.** Raft allows one voter to be added without. But the new configuration could then be committed by the leader and the
  newcomer, behind the back of the second voter, which would go on telling restarted replicas that there are only two. `joint.pml` with `GROW SKIP_JOINT` loses an entry
  that way. Older versions of JRaft took this shortcut, so look at it when upgrading.
- **Two voters change only by gaining a third.** Replacing one of the two at the same time would leave only one replica in both sets, which the rules of
  `JointConsensus` were not made for. If a move begins just as the group shrinks, the coordinator calls it off. It also refuses to remove either of the two.
- **A move does not end until its newcomer votes.** Ending it on any report of two voters retires a voter (`END_MOVE_OF_ANY_TWO`). Demanding all three would keep a
  called-off move open for as long as the region is away, and so block the repair.
- **A lone survivor never becomes the only voter,** because of P1. After `./tenure vouch` it stands for election among three voters, once one of the others is there.
  If its log ends in a joint configuration, those must be the log's three and not the map's, since the other two may have committed more (`VOUCH_AMONG_MEMBERS`).

## What it costs

**The first 45 s are as before.** A survivor that restarts then waits for the lost region or an operator, and a group without a quorum cannot shrink. A shorter
time narrows that window, but makes the next cost apply to every ordinary restart of a machine.

**When the third returns, the group cannot lose a survivor until it votes again.** We measured this with three processes on one busy machine, round trips of 30, 80 and 150 ms,
five groups, 200 writes a second and an outage of about a minute. The times run until `status` showed three voters in every group, and that is up to a second late.

| The third replica | Three runs |
|---|---|
| was cut off: from the end of the cut, through a slow test proxy | 1.7, 2.5 and 2.4 s |
| was killed: from the moment its new process answers HTTP | 2.9, 2.6 and 2.5 s |
| the same, from the start of the process | 8.3, 5.7 and 5.5 s |

In the runs with the killed replica we also killed one survivor and started it again at once. A write was acknowledged 6.7, 7.7 and 4.6 s later, of which the JVM took 3.7, 3.3 and 2.1 s to start.
Through the proxy it took 13 to 15 s. The proxy looks up every new connection in the kernel's tables, and after 45 s of refused connections one look took it up to 7 s.

After a long outage under real load, add the time to [fetch a checkpoint](refilling.md). We did not measure that here. A group of three voters could not have committed anything with that replica
before then either. The difference is that it would have recovered by itself, whereas this one waits for the survivor or for `vouch`.

**Two old disks were more dangerous than before.** This has [since been fixed](bugs/two-old-disks-erase-the-third.md), and two survivors that both restart now wait for the third. Suppose that both survivors are copied while they are the only voters, the third returns, and later both are restored from those
copies. They then agree that they are the only voters. Nothing tells that from an honest restart of both, which is the case that we set out to allow. With three fixed voters they would have waited for the third.
`moves.pml` with `TWO_DISK_FAULTS` shows the difference, and needs only one of the disks to be old if the other is empty. So a gate that finds two voters still waits five probes, a little over a second,
for the third member, which sets them right if it answers. The rest is now part of [assumption 2](../docs/guarantees.md#assumptions).

## Evidence

The models hold for one disk fault: `joint.pml` for each of the two changes with votes in flight (0.8 and 1.0 million states), and `moves.pml` for shrinking and growing crossed with
moves, called-off moves and a lost voter (4.7 million states with three changes, and 28 million with two changes and moves in two regions). There a leader may drop any voter at any time, which covers
old maps and wrong suspicions. Growing by an old map is left to the schedules, which restore saved maps with the disks.

The [schedules](../docs/testing.md#schedules) now draw `--shrink-after` from 5 to 45 s, and have a fault that keeps a region away and then restarts the survivors, at times with an old or empty disk. They demand that a
group drops a dead voter, and that two voters serve within 20 s of both being up. We ran 420 seeds, 130 of them with a mix that favours this fault. Groups shrank and grew back 3,661 times, and one of
two voters restarted 2,722 times. Two seeds aborted on a bug in the harness that has since been fixed, and the other 418 passed. The last 90 had the change to the probes that is described below.

The schedules have no operator who vouches, so the lone survivor's way out rests on the model and on `TwoVotersTest`.

## Wrong guesses

- *A replica learns from its own log that it has no vote.* One that was only cut off still has three voters in its log, and turned ready as soon as it heard a leader, before it had
  caught up to the entry that left it out. The measurement above showed it. A leader of two voters now says so in its probes.
- *JRaft's `resetPeers` is the operator's way out.* It does nothing if the voters are those of a joint configuration that it is in, and it changes the record of the log's own voters, from which the gate answers.
