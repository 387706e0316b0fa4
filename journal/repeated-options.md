# Repeated options

`restore --object A --object B` restored only B, and exited with 0. The server's command line let a later option overwrite an earlier one, in every command. Options that take pairs, such as `--region a=b`, lost a repeated key in the same way.

| Option | Verdict |
|---|---|
| Refuse in every command | It breaks `node @FILE --flag`, and every tool that adds a flag to a `command` of `cluster.json`. Several of our own tests do that |
| Warn in every command | A script does not read warnings, and the command would still do half its job |
| Refuse, but for `node`, which logs each flag that lost a value | Chosen. A node's flags are settings in layers, and the other commands' are orders |

`RepeatedOptions` looks at the parsed command line, so it covers options that are added later. A repeat with the same value loses nothing, and is allowed. The other programs keep picocli's default, which refuses, and check their two options that take pairs themselves.
