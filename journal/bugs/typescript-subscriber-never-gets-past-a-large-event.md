# A TypeScript subscriber on a slow link never got past a large event

It was found by the review of d105f5d5 that made the list of known bugs.

## How it showed

An event of 900 kB needed 14 s on the link. It had not arrived after 100 s and 12 connections (`checks/defects/typescript-subscriber-never-gets-past-a-large-event.js`).

## Cause

A WebSocket shows only whole frames, so the client took the socket for silent, replaced it after 9 s, and was sent the same event again.

## Fix

Each time that a socket which had said hello is given up for its silence, the next may be silent for twice as long, up to 128 heartbeats. A pong ends that, since whatever was before it has arrived.

## Cost

A subscription that meets two frozen edges in a row, with no pong between, takes 15 s instead of 9 to leave the second.

## Tests

"An event that takes longer than a socket may be silent arrives in the end" in `subscriptions.test.js`, which fails on d105f5d5. The script exits with 0.
