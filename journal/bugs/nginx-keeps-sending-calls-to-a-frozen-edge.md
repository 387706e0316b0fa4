# nginx kept sending calls to a frozen edge

The tester of the clients and connectors found it.

## How it showed

Long after one of three nodes had frozen, a third of the writes took over 10 s.

## Cause

nginx kept up to 256 idle connections for a minute, and a call on one of those escapes the 2 s for connecting.

## Fix

`deploy/nginx.conf` closes a connection after one idle second. A new one fails its handshake, and nginx goes on to the next edge. With `max_fails`, [a stranger could shut out every edge](stranger-takes-every-edge-out-of-nginx.md).

## Cost

A quiet site pays for more handshakes. While an edge is frozen, a third of the calls still take 2 s more.

## Tests

`nginx.test.js`.
