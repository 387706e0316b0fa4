package io.tenure.runtime.sql;

import java.util.List;

/**
 * What a statement gave.
 *
 * @param rows each value is null, or a {@code Long}, {@code Double}, {@code String} or {@code
 *     byte[]}
 * @param isWrite whether it is a statement that can change the database
 * @param changedRows how many rows it inserted, updated or deleted
 * @param isCutShort whether it had more rows than were wanted
 */
public record SqlResult(
    List<String> columns,
    List<Object[]> rows,
    boolean isWrite,
    long changedRows,
    boolean isCutShort) {}
