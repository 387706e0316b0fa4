# An import shuts out other new names

**Found by** reading the fix of [an import that stopped a shard](import-stops-a-shard.md).

**Cause.** A lane's 4,096 places for new names went to whoever came first. While an import had them all, the first write to a name of any other type was refused as often as the import's own.

**Fix.** In `NewNames`, each method is assured of 64 places, even beyond the bound.

**Cost.** A lane can be creating up to about 8,000 names, if it is flooded through dozens of methods. A new name that is called by the import's own method still shares its fate.

**Test.** `NewNamesTest`.
