/**
 * The load, and the checks of safety and progress. They watch what every replica does at two narrow
 * places: Raft's own methods, and the interface between a replica and its state machine. They take
 * no node's word for whether it is let in, or whether all is well.
 */
package io.tenure.schedules.check;
