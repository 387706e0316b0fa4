# Tokens of identity providers

## Which claims grant access

0af4bc01 took `scope` for the user's rights. In OAuth it is what an application asked for, and by default a provider grants a defined scope to any user. So if `write:*/*` was defined for a backend, any user could have it.

| Option | Why not |
|---|---|
| A warning in the docs | The default would still leak |
| Ignore `scope` when the keys come from a URL | It shuts out every backend that publishes its own keys, and misses a provider's keys in a file |
| Recognise providers by `iss` | Custom domains and Keycloak have any name |
| A required option that names the claim | Every existing node would fail to start, and most operators would type `scope` |

We go by the token. All six providers name the application in it, and RFC 9068 demands that, while a backend that follows our docs does not. In such a token only assigned claims count.
A provider that names no application and lets users choose scopes is not caught, and needs `--jwt-scope-claim`.

Reading `roles` opened a new hole, which we saw before it was built: Entra signs for every tenant with the same keys, so anybody could assign a role in a tenant of their own. So `roles` beside `tid` count only if the issuer is checked.
`groups` is not read, because Entra's users may create groups by default.

No real provider was used. The shapes of the tokens in `ProvidersTest` are model-written.

## A rotation of keys

An unknown key got a lasting 401 until the next fetch, and clients give up at the second. Answering 503 to every unknown key would keep a client with a foreign token waiting for ever. So a key is open until a fetch that began after
it was first seen has succeeded. A key that has just been withdrawn is refused at once.

That left the other half of a rotation. When the old key is withdrawn, its sockets are closed, and the application hands out its cached token again. A subscription that has been connected therefore keeps trying while the refused token has not expired.
