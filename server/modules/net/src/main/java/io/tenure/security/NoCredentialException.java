package io.tenure.security;

import java.security.GeneralSecurityException;

/**
 * A list of keys or tokens is well formed, but empty. That stops a node from starting. Later it
 * means that the last one has been withdrawn.
 */
public final class NoCredentialException extends GeneralSecurityException {
  private static final long serialVersionUID = 1;

  public NoCredentialException(String message) {
    super(message);
  }
}
