/**
 * What a node tells the outside about itself: traces, logs as JSON, and the descriptions of its
 * metrics. Nothing here affects how a call is served, and any thread may use it.
 */
package io.tenure.telemetry;
