package io.tenure.host.state;

import io.tenure.flow.ByteBudget;
import io.tenure.flow.NodeBudget;

/**
 * How a host's heap is shared among the buffers of all its loops and shards.
 *
 * @param calls those that have arrived and have no reply yet, with their arguments
 * @param output commits, results and events that wait for their batch to be applied
 * @param reads pages of state and recorded results that are on their way from storage
 * @param effectResults those that wait for their hook
 * @param answers those of the calls of unfinished turns, with their arguments
 * @param subscriptions with what their edges report of sockets
 * @param node from which large turns take their room
 */
public record HostBudgets(
    ByteBudget calls,
    ByteBudget output,
    ByteBudget reads,
    ByteBudget effectResults,
    ByteBudget answers,
    EdgeQuotas subscriptions,
    NodeBudget node) {
  private static final long RESERVED_BYTES = 512 << 10;

  public static HostBudgets ofHeap() {
    return of(Runtime.getRuntime().maxMemory());
  }

  public static HostBudgets of(long heapBytes) {
    return of(heapBytes, new NodeBudget(heapBytes));
  }

  /** Calls, answers and effects' results do not count for the node, since only turns free them. */
  public static HostBudgets of(long heapBytes, NodeBudget node) {
    var budgets =
        new HostBudgets(
            new ByteBudget(RESERVED_BYTES, 256 << 20, heapBytes / 8),
            new ByteBudget(RESERVED_BYTES, 32 << 20, heapBytes / 8),
            new ByteBudget(RESERVED_BYTES, 32 << 20, heapBytes / 16),
            new ByteBudget(RESERVED_BYTES, heapBytes / 6, heapBytes / 6),
            new ByteBudget(RESERVED_BYTES, heapBytes / 4, heapBytes / 4),
            new EdgeQuotas(heapBytes / 4),
            node);
    // Until a commit is applied, its object has a copy that cannot be evicted.
    node.count(() -> 2 * budgets.output.heldBytes());
    node.count(budgets.reads::heldBytes);
    return budgets;
  }
}
