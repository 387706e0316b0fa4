# An import hung, and blocked deploys, beside TypeScript types with SQL

**Found by** the first run with operators that had imports in it.

**How it showed.** `import` printed nothing for 150 s, again and again, on a healthy cluster with 13 types. A deploy that began meanwhile got no further than storing its bundle.

**Cause.** An import asks a host for the fields and migrations of all types. The host asked the application for its migrations once for each type, and each time a TypeScript bundle that uses SQL started a process and constructed all its types. On busy cores that outlasted the request. Each repeat of the request queued the same work on the one thread that also loads code. The question came after 0.4.0, so no release has the bug.

**Fix.** An application keeps its migrations once it has found them.

**Cost.** None.

**Test.** `MigrationSurveyTest.theMigrationsAreAskedForAgain_theBundleIsNotSurveyedAgain`, and the load `imports` of the run with operators.
