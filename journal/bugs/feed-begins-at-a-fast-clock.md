# A feed began at its node's fast clock

It was found by reading.

A feed without `after` began at the clock of the node that served it. If that was ahead of the stores', the reader never got the changes in between.

It now begins at the archive's latest moment, which no later change can precede. An empty archive is read from its start.

The cost is that the first page may have changes from the 2 s before the request, or from longer ago if a shard is behind.

The test is `WrongClocksTest.aNodesClockIsFarAhead_…`.
