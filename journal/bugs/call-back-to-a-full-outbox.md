# A call back to a full outbox waited for ever

An object filled its outbox with 10,000 messages to one receiver. The turn for the first of them called the sender back, and that method sent a message. The call had only the allowance of new work, so it was refused until the
outbox had room, and the outbox had none until the call was admitted. Nothing moved again.

`OutboxAllowance` already breaks such cycles for messages and hooks. A call now carries its turn's allowance, through nested and independent calls too. `TransactionsTest` has the case.
