# Rehearsing the runbook

## The problem

The runbook had been rehearsed by a script that imitated it. That script started the nodes itself on loopback, so the systemd unit, the service's user and the file permissions had never been used. Its new version of Tenure was
a copy of the old one, and a full disk had been tried once by hand. A runbook can be wrong in any of the ways in which its imitation differs from it.

## The script now runs the page

`deploy/rehearse` takes the commands out of `docs/runbook.md` and runs them on containers that boot Debian with systemd, each with its own address and its own ext4 disk. To make that possible, every step that had said
"edit this file" or "do the same for the others" had to become a command, which also made the page easier to follow. We kept it out of `./tenure test`, because it needs root and a Debian file system, and takes over two minutes.

In the first full run, a client made 1,422 writes through a loss of power, a lost node, a lost region, a full disk, a replaced disk, a broken jar, a new jar and a rolling upgrade. Each was applied once, and none waited more than 3 s.
That upgrade was between two real builds, one from before the console's new messages and one from after. The systemd unit needed no change.

Two later runs added a backup and a restore into new machines. One of them began on a build of protocol version 2, so the upgraded node was refused, went back, and then all three were upgraded together. Its client waited 15 s at most.

## What it found

Most of these came to light while the steps were being turned into commands, and not from a run that failed.

- **Every snapshot's archive had the same name.** The upgrade step would therefore have unpacked over the jars of the running node, and left nothing to go back to. The old script had avoided this by copying the folder under another name. An archive's name now includes its commit.
- **A replacement node did not get the list of revoked certificates,** so it alone would have accepted the lost node's key.
- **The step for a new application kept no copy of the old jar,** and then said to put the old jar back.
- **The archive kept the owner and the permissions of whoever built it.** Unpacked by root, its files would have belonged to any user with the same number.
- **A node with HTTPS told the operator to run `vouch` against an `http://` address.** This showed in the rehearsal's log.
- **`/readyz` did not say that two builds refuse each other,** although the runbook said that it would. It gave the reason only on a node with no map yet, which is never the case in an upgrade. It said instead that its replicas were waiting
  for their peers, and suggested `vouch`. Only raw sockets had tested the refusal. The new upgrade test in `RollingRestartTest` failed on this, and a node that is not ready now names each seed that it has not reached, with the reason.
- **A slow name server could stop all of a node's links.** Peers' names were looked up on the thread that serves every link between nodes. If a lost region's name stopped resolving promptly, each attempt to dial it would have
  stalled the survivors' heartbeats for as long as the lookup took. No test had noticed, because all of them use IP addresses, while the runbook and Kubernetes use names. We found it by reading, when asking how a pod's new address is
  learnt. `BackgroundResolverTest` hangs on the old code. Lookups now have threads of their own. We did not use Netty's DNS client, because it bypasses the system's own configuration of names.

## One StatefulSet, and not three

A set for each region is the natural picture, and lets each be pinned to a named zone. But Kubernetes updates different sets independently, so one `kubectl apply` would restart all three regions at once.
A single set restarts one pod at a time and waits for `/readyz`, which is exactly the runbook's rule. Each pod takes its region from its index, and anti-affinity keeps them in different zones.
The price is that this set cannot be scaled, and that a pod's one readiness probe also takes its edge out of the Service while its store catches up.

We had neither Docker nor Kubernetes to run. `deploy/rehearse-containers` builds the image with Podman on a stand-in for the base image, and plays the kubelet's part from the manifest. [The docs](../docs/containers.md#what-has-been-checked) say what that leaves untested.

## Torture with security on

Of `./tenure torture --secure`, seed 1 passed and seed 2 failed: after a region had been lost for good, the final audit of messages and effects could not read its objects. The fault was in the audit, and security played no part.
It reads through each edge in turn and wants one pass without a failure, and it had been given the lost region's edge too. The older audits try another edge after a failure, so they had never minded.
The audits now get only the edges that were not lost. The fault that had lost the region, `vouch`, then passed by itself with that seed and layout.
