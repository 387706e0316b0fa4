/**
 * What the runs that follow a script have in common: the cluster as they see it, calls that are not
 * measured, and their report. Any thread may use a site or the wrong answers; the rest belongs to
 * the run's own thread.
 */
package io.tenure.bench.scenario;
