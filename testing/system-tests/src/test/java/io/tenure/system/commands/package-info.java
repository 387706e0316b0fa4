/** The command line: what starts, what stops, and what is refused. */
package io.tenure.system.commands;
