/**
 * Draws faults and an operator's requests from a seed, and plays them over one another. It knows of
 * no particular defect. Only {@link io.tenure.schedules.fault.FaultModel} holds it back.
 */
package io.tenure.schedules.fault;
