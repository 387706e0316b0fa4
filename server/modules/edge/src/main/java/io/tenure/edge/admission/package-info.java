/**
 * Decides which calls an edge takes on, and bounds its buffers. Budgets are shared by all lanes;
 * everything else belongs to one lane's loop.
 */
package io.tenure.edge.admission;
