# Foreign web pages

## The problem

A browser sends a `POST` with a plain-text body, a `GET` or a WebSocket upgrade to any address, for any page, without asking the
server first. In 0476bc1 any page that a developer opened could therefore write to the objects of a cluster on loopback, read them
over a socket, and drain its nodes.

It got past the tests because every test client was a program, and because the documents took "listens on loopback" to mean
"only the user can reach it". The fuzzers try any bytes, but they ask only that the answer is well formed.

## Options

| Option | Verdict |
|---|---|
| Demand `Content-Type: application/json`, which forces a preflight | Breaks `curl -d`, and covers neither sockets, `GET`s nor posts without a body |
| Demand a token, even on loopback | The contract says that `dev` needs no credentials |
| Judge each request by the headers that a page cannot set | Chosen |

## The choice

`OriginPolicy` runs before routing, so a path that is added later is covered without anybody remembering to. It goes by `Origin`,
which browsers send with every `POST` and every socket. A plain `GET` has none, and yet it runs an object's code, so
`Sec-Fetch-Site` decides there, and failing that the `Referer`.

An allowed origin may call objects and read the admin paths, but cannot drain, remove or vouch. Somebody who writes
`--allow-origin '*'` for a public application does not mean to hand the cluster to every page.

## DNS rebinding

Comparing `Origin` with `Host` is not enough. A site can point its own name at 127.0.0.1 after its page has loaded, and the two
headers then agree. That page's `GET` can look exactly like a program's, except for `Host`.

On loopback we know every name that the node can rightly have, so any other is refused. We accept IP addresses, names under
`.localhost` and names without a dot, because a stranger cannot register those in the public DNS, and because hand-written clients
and containers use them. On any other address we cannot know the node's names, and refusing unknown ones would break every
existing deployment behind a load balancer. There the list binds only requests that visibly come from a page, until the operator
gives `--allow-host`. [Operating](../docs/operating.md#host-names) says what that leaves open.

The price is one change for existing users: a proxy that passes a public name on to a loopback port now needs `--allow-host`.
The refusal names the flag.
