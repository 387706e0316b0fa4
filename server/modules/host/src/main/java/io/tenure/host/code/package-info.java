/** The versions of the application that a host has, and where it gets the next. */
package io.tenure.host.code;
