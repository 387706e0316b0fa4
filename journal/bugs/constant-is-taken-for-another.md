# A stored constant was taken for another, or changed with its field

- **Found by** the second tester of the clients and connectors.
- **How it showed:** With `PRO = register(new Plan(20))`, or with `PRO` removed, a stored `PRO` became `BASIC` once that cost 20. A Kotlin rate of 300 became 700 with its constant, although a factory makes other rates.
- **Cause:** Where a name did not settle it, the reader looked for any constant with the stored contents. And it saw no factory in a companion, nor one by `Plan::new`.
- **Fix:** A constant that was stored by name is never looked for by its contents. It is the instance of that name, a copy if its class has other instances, or refused. Aliases need no search, since the writer now prefers the field that made the instance wherever it is.
- **Not chosen:** Refusing every constant that has changed would make a new price an outage.
- **Cost:** A renamed constant, or a changed one that passes through a method, needs a migration. So does one that 0.3.0 stored under an alias of its own class which has moved since, and that comes back as a copy if its class has other instances.
- **Tests:** `ChangedConstantsTest`, and `KotlinAndLombokTest.companionHasAFactory_aStoredConstantKeepsItsContents`
