/** Attacks from outside on one cluster that runs with security on. */
package io.tenure.system.security;
