/** The promises, while processes are killed and frozen. Each class has a cluster to itself. */
package io.tenure.system.faults;
