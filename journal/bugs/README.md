# Bugs

Each file here tells of one bug: how it showed, its cause, the fix, what that cost, and the test. Its name says what went wrong.
[The earliest bugs](earlier.md) share one file. The [known issues](../../docs/known-issues.md) say which are still open.
