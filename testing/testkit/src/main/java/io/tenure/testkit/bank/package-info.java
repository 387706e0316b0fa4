/**
 * Transfers between the mill's {@code bank} accounts, and the judge of whether calls are atomic and
 * strictly serializable. The simulation, torture and the system tests share these, and differ in
 * how they send requests and in their faults.
 */
package io.tenure.testkit.bank;
