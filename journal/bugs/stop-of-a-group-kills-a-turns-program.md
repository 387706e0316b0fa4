# Stopping the service ended the programs that turns were running

Found by the tester of the operator's tools.

## How it showed

Turns ran a program, and the node's whole process group got SIGTERM. Six confirmed messages became dead letters, and four keyed calls got a final 500.

## Cause

With `deploy/tenure.service`, systemd would signal every process of the service at once.

## Fix

The service has an `ExecStop` that signals the node and waits for its end. `KillMode=mixed` would be simpler, but after a crash it kills the host's witness before that has reported.

Whoever signals the whole group by hand still ends those programs. The turns then really fail, and that is saved.

## Cost

None.

## Tests

`ShutdownTest` runs the stop command. Nothing has been run under systemd itself. The script of this name runs it too, and then signals the group. At first it only looked for that line, which its second reader called weaker.
