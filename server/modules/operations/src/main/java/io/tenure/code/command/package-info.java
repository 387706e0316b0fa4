/** {@code ./tenure deploy}, which {@code dev} uses too. */
package io.tenure.code.command;
