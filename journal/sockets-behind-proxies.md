# Sockets behind proxies, and the client under bundlers

## Pings

nginx closed a socket that only listened after 60 s, and a client that vanished while it was sent events stayed for 16 minutes. `TCP_USER_TIMEOUT` mends the second only without a proxy, since a proxy
acknowledges everything. So the edge pings, and gives a client up after three silent intervals. 25 s is below the 30 s of the strictest common proxies, and four intervals are below two minutes.

Two kinds of silence are not the client's fault: the edge has stopped reading it, or the ping waits behind a backlog that the client is getting through. Bytes that the kernel takes at once prove nothing, because a proxy takes them too.
A client that is written by hand and never answers a ping is now closed, and RFC 6455 forbids such a client. Each socket costs a ping and a pong every 25 s, so 100,000 sockets cost 4,000 of each a second. That was not measured.

## Why a socket does not open

A WebSocket does not say. The first idea was to give up when requests work and sockets keep failing, but a caller with too many sockets looks the same, and should wait. `/healthz/socket` takes any socket
with no token, room or quota, so a failure there lies on the way. Only a subscription that has never connected ends for that, since a laptop may pass through a network that blocks sockets.

## Bundlers

Node 20 has no WebSocket, so the client loads `ws`, which is CommonJS. In an ES module from esbuild its `require("events")` throws.

- Hiding the import from bundlers works only while `node_modules` lies beside the bundle, and would break the CommonJS bundles that work.
- A copy of `ws` inside the package, or a WebSocket of our own, would miss that library's security fixes.

So the client lends `ws` a global `require` of built-in modules while it loads, and only inside such a bundle. It can go with Node 20.
