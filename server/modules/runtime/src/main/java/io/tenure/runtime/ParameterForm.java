package io.tenure.runtime;

/** How a parameter's values are written in JSON, which decides how it is read from a query. */
public enum ParameterForm {
  /** A string that the method gets as it is. */
  TEXT,
  /** A string that stands for something else, such as bytes or a constant. */
  QUOTED,
  /** Never a string. */
  UNQUOTED,
  /** A string or any other value, so the client has to say if it means a string. */
  EITHER
}
