/** What a schedule leaves behind: its trace, its violations, and the rare paths that it took. */
package io.tenure.schedules.trace;
