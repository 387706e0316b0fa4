# A deploy waives shapes because nothing is stored at one moment

- **Found by** a tester.
- **How it shows:** A refund of 5000 JPY is paid in GBP, or a guest becomes an admin, after a deploy that renumbered an enum: `effect-that-starts-during-a-deploy-is-misread`, `resent-dead-letter-is-misread-after-a-deploy`, `restored-object-is-misread-after-a-deploy`.
- **Cause:** The deploy listed objects and outboxes once, and dropped for good every shape that had none. It left out dead letters, what the old code wrote afterwards, and backups.
- **Fix:** A field's shape is never waived. That of a message or an effect is waived only if no host's code writes it, and there is neither pending work nor a dead letter. Only a cluster of `dev` still goes by the listing. See [recorded shapes](../recorded-shapes.md#when-a-shape-stops-counting).
- **Cost:** Outside `dev`, an uncertain change of a type without objects, or of an idle message or effect, needs `--forget`.
- **Test:** `RecordedShapesTest`, `DeadLettersTest`.
