# Two drains at once passed a jurisdiction's check

A tester found this by reading. The coordinator judged all the wishes of one plan by the same map. So two stores of one region could both be drained, although the jurisdiction needed either.

Each wish is now judged with those that were granted before it. That costs nothing. The test is in `OperatorRequestsTest`.
