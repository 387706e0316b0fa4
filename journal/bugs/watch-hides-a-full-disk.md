# `watch` exited with 0 when its output could not be written

## How it showed

A tester of the clients sent the output of `watch --count 3` to a full disk. It saved nothing, said nothing and exited with 0. `call` never checked its output either.

## Cause

`watch` took every failure to write for a closed pipe.

## Fix

`StandardOutput` tells a file from a pipe. If a file has lost output, both commands say so. `watch` exits with 1, and `call` with 4, since its 1 means that the call had no effect.

## Cost

`call` has a new exit status.

## Tests

`ClientsTest`, and `checks/defects/watch-hides-a-full-disk.js`.
