/** Which version of the application a host may run, and when it changes to the next. */
package io.tenure.host.code;
