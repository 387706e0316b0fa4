# Security at the edge

**The problem.** At 0476bc1 anyone who could reach an edge could call any object and drain any node. A connection that sent nothing, or one byte a minute, kept its place for ever.
[docs/security.md](../docs/security.md) describes the result. [Another entry](security-between-nodes.md) is about the links between nodes.

## What it costs

We ran `peak` at a twentieth of its rate (5,000 requests/s, 50,000 objects, none dormant) against three nodes with `--rtt 30,80,150`, for 30 s after 40 s of warm-up. The three variants took turns, three times each.
"Secure" means mutual TLS between nodes, HTTPS, and a token on every call. The code was that of 3d744e9, before its last merge.

| | Server CPU per request, µs | Warm write above its floor, p50, ms | The same, p99, ms |
|---|---|---|---|
| No security | 429, 469, 424 | 7.5, 7.4, 7.4 | 20.2, 22.8, 21.0 |
| Secure, with BoringSSL | 549, 510, 503 | 4.9, 7.4, 6.9 | 9.7, 19.8, 18.4 |
| Secure, with the JDK's TLS | 517, 459, 508 | 8.2, 9.3, 9.7 | 24.4, 34.1, 28.2 |

So security cost about a fifth more CPU at this rate, and no wait that we could see. No request failed. **These are rough figures.** The machine's 32 cores were shared with other work, at a load average of 65 to 140,
which is why a secure run could come out quicker than a plain one. The full rate has not been measured, and all clients shared one token.

We expected BoringSSL to use less CPU than the JDK's TLS, and it did not. We kept it because its waits were shorter in all three rounds, which is weak evidence on such a machine. The JDK's TLS stays as the fallback on other platforms,
and `-Dio.netty.handler.ssl.noOpenSsl=true` selects it, so the comparison is easy to repeat.

A new connection that makes one request cost a node 1.6 ms of CPU with TLS, and 0.3 ms without. An idle one held 7.6 KiB outside the heap, against 1.1 KiB (8,000 connections, one run each).

## Each token is checked once

| Algorithm | First use, µs of CPU | Later uses |
|---|---|---|
| HS256 | 18 | 0.2 |
| RS256 | 65 | 0.2 |
| ES256 | 446 | 0.3 |

Checking an ES256 signature costs about as much as all the rest of a request, so verified tokens are remembered. A remembered token is tied to the set of keys that verified it, and its expiry is checked on every use.
Otherwise withdrawing a key would not withdraw its tokens.

Forged tokens cannot be remembered, so about 2,000 a second would occupy one of the edge's threads. We considered limiting failures by address. But behind a proxy all clients have one address, so a few forgeries a second would then lock
every new user out, and TLS handshakes are a dearer way to attack anyway. We left this to whatever stands in front of a public edge, and the docs say so.

## Keys are scoped by hashing them at the edge

A result is stored under its idempotency key, so anyone who could guess a key such as `order-7` could have read it. There were three ways to prevent that.

- **Put the caller into the call's fingerprint.** A second caller then gets `key_reused` and not the result. But that tells it that the key exists, and it could use a key first in order to block its owner.
- **Store the caller beside the key.** That is exact, but it changes the stored format, and every piece of code that orders or expires keys by their time.
- **Replace the key with a hash of the key and the caller,** at the edge. We chose this, since hosts and stores need not change. A UUIDv7 keeps its time, which leaves 74 bits of hash for an attacker to match, within the hour that the result is kept. It costs 0.2 µs.

## The host enforces "read only"

An edge does not know for sure which methods write, and a `POST` or a socket may call either kind. So the edge marks the call, and the host refuses it before it looks at the key. An edge that kept its own list would be wrong during every upgrade of the application.

## Reads are no longer shared between callers

An edge lets identical reads share one call to the owner. Once object code can see its caller, two callers' reads are not identical, and sharing them would hand one caller the other's answer. The caller is therefore part of what is compared.
The price is that a crowd of signed-in readers costs the owner one turn each. We have not measured that. It could be won back for types that never ask for their caller, if the host told the edge which those are.

## HTTP/2 reuses the handlers for HTTP/1.1

Each stream gets the handlers of a connection with one request. So routes, checks, limits on memory and admission exist once, and cannot drift apart. Responses are still prepared as the bytes of HTTP/1.1, and for HTTP/2 their head is parsed again.
That is wasteful, but it left the path that we benchmark untouched. [The streams have since become cheaper](http2.md).

The new fuzz target found a leak within its first 50,000 inputs. Netty's `Http2StreamFrameToHttpObjectCodec` allocates a buffer for a request's body before it parses the method, and does not release it if the method is malformed.
Anyone could have used up an edge's direct memory that way, without a token. The target missed it at first except through Netty's sampling leak detector, because streams do not inherit the allocator that it watches. They now do, and we convert requests ourselves.

## Timeouts count sweeps

Connections move between the edge's threads, which Netty's idle handler does not expect, and a timer for each request would cost the hot path. Instead each connection has a deadline, and one sweep a second compares it with the count of sweeps.

Our first idle timeout was 75 s, as in nginx. That would have closed the spare connections that clients open ahead of a failover, so it is five minutes, and one minute for a connection that has never sent a request.
We do not ping WebSockets, because a client that only listens may never answer. TCP keep-alive finds the dead ones without their help.
