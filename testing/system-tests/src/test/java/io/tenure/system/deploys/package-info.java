/** {@code ./tenure deploy}, under load and faults. */
package io.tenure.system.deploys;
