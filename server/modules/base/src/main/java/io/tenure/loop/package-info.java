/**
 * Time and threads, as protocol logic sees them. Logic runs on one {@link io.tenure.loop.Loop} and
 * takes its clock from it, so a test or a simulation can stand in for both.
 */
package io.tenure.loop;
