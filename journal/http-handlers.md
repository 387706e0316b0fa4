# An HTTP request is an ordinary call

## The problem

A webhook got 400, because its body was not the method's arguments, and no signature could be checked without the exact bytes. A download needed a second service.

## The design

The edge packs the request into the arguments of a call, and unpacks the result. Routing, admission, retries, keys and the output gate know nothing of it. A `GET` has a method name of its own, so it is read-only by the usual rule.
The alternatives below were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Who knows what is public? | The edge, from a cached description. After a deploy that closes a path, it would stay open for a while | The host, from the jar that runs the turn. A stranger's request costs a hop, but loads no object |
| One hook, or annotated routes? | Routes need a pattern language, and a second binding for each language | One hook with a list of public paths, so that a webhook and a private download can share an object |
| What is a repeat under a key? | All of the request. A sender signs and dates each attempt afresh | The method, path, query and body |
| Does an error status roll back? | Yes. But a handler may want to count failed attempts | Only a throw does, as in any turn |
| How is the console protected? | A second port or host name, which every operator would have to set up | `Content-Security-Policy: sandbox` on every response. A test checks it in Chromium |

Several holes showed while this was designed. A stranger's bare idempotency key would have counted as the rival of a caller's key, so strangers' keys are hashed apart. `X-Accel-Redirect` would have let a handler steer nginx.
A cookie of a proxy that guards the console would have reached every handler. And a sender's own `Authorization` header must not get a public request refused.

## What it costs

On three cores that also ran the cluster, from the TypeScript client, in one run: a read by a method took 1.8 ms at the median. A download took 3.8 ms for 100 bytes, measured first and so on colder code, and 11.5 ms for 1 MiB.

## What is left

Responses [can now be streamed](streamed-responses.md). A public write is recorded under its key even if the handler answers 401, because a delayed copy must not apply later. So a stranger can cause writes, and can spoil another stranger's key if it can guess that.
