/** What a request costs the nodes, in counts that hardly depend on the machine. */
package io.tenure.system.costs;
