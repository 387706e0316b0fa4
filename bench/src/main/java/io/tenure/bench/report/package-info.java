/**
 * What a run measured: histograms that add up across threads and generators, and the table and the
 * JSON that are made from them. Each thread fills a {@link io.tenure.bench.report.Tally} of its
 * own, and hands it over at the end.
 */
package io.tenure.bench.report;
