# A plain JDK socket got an event with the data of another

Torture found it, with seed 4.

## How it showed

About 2 in 1,000 sockets of `java.net.http.WebSocket` that resumed with a backlog got a wrong event, and missed those between.

## Cause

The JDK [can lose whole buffers](../clients.md#bytes-that-the-jdk-loses) that arrive while it hands the connection from HTTP to the WebSocket. The edge waited for that moment to pass only if the client sent a special header, which no ordinary user knows of.

## Fix

`StartGate` sends a WebSocket ping, and holds back everything else until the client has sent a frame. It repeats the ping, which may be lost in the same way. This applies to JSON and Yjs sockets alike.

It is done for any client that names a `User-Agent` and offers no extensions. The JDK always does the first and cannot do the second, even if its user renames the agent. Browsers offer an extension, and clients that are written by hand mostly name no agent.
One that is not known to be the JDK, and does not answer, is let through after 3.75 s.

Torture's client sends no header again.

## Cost

Those clients get `hello` one round trip to their edge later. Behind a proxy that removes `User-Agent`, a JDK client still needs the header.

## Tests

Two cases in `StartGateTest` fail without the fix. `checks/defects/jdk-socket-gets-a-wrong-event.js` passes on the fixed code.
