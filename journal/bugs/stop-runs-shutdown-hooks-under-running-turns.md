# Shutdown hooks ran beside a stopping node's last turns

Found by the tester of the operator's tools.

## How it showed

A library closed its pool in a shutdown hook. On SIGTERM, 8 confirmed messages became dead letters, and 9 keyed calls got a final 500.

## Cause

The hand-over was itself a shutdown hook, and the JVM runs all hooks at once.

## Fix

A node takes SIGTERM and SIGINT for itself. It hands over first, and only then lets the JVM shut down (`Shutdown`).

## Cost

The application's hooks have 1.5 s after the hand-over. They used to have as long as the hand-over took, which was 0.3 to 8 s.

## Tests

`ShutdownTest`, and the script of this name.
