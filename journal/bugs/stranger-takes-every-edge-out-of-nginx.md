# Stranger takes every edge out of nginx

It was found by the tester of the edge.

## How it showed

A few requests with `Sec-WebSocket-Key1` made nginx give up every edge.

## Cause

Netty waited for a body that nginx knew nothing of, and nginx counted the silence against the edge.

## Fix

Only a length or plain chunks announce a body, and the configuration has `max_fails=0`.

## Cost

nginx keeps trying an unreachable edge, for up to 2 s each time.

## Test

`EveryRequestEndsTest`.
