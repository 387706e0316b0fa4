# A moment without descriptors broke HTTPS for good

The tester of the fixes to SQL and hosts found it.

## How it showed

A host had no free descriptor at its first HTTPS request. All later ones failed with "the trustAnchors parameter must be non-empty".

## Cause

The JDK takes a trust store that it cannot open for an empty one, and keeps the default `SSLContext` that it has made from it.

## Fix

A host makes one `HttpClient` before any object code runs. That makes the default context, and initialises the JDK's sockets, which broke in the same way.
Reading only the trusted certificates was tried first, so that code could still name another store. The script failed as before, so the JDK does not keep them.

## Cost

Object code can no longer choose the default context's stores with `System.setProperty`. The node needs those properties at its start, or the code a context of its own.

## Tests

The use "tls" in `HostFaultsTest`, and the script of this name.
