package io.tenure.api;

import java.util.function.Function;

/**
 * A cell, map or log, whose values can be migrated when their type changes.
 *
 * <p>Adding a member needs no migration, though it may need a {@link WhenAbsent}. Renaming,
 * removing or retyping one does: without it, a call that reads an old value fails, and the value
 * stays as it is. Keep a copy of the old type under any name, and say how to convert it:
 *
 * {@snippet :
 * record WalletV1(double euros) {}
 * record Wallet(long cents) {}
 *
 * private final Cell<Wallet> wallet =
 *     cell("wallet", Wallet.class)
 *         .migrate(1, WalletV1.class, old -> new Wallet(Math.round(old.euros() * 100)));
 * }
 *
 * <p>Values are written with version 1 at first, and afterwards with one more than the highest
 * version that is migrated. Code that knows only older versions refuses them.
 *
 * @param <T> the present type of the values
 * @param <F> the kind of field
 */
public interface Versioned<T, F> {
  /**
   * Reads the values that were written with this version as the old type, and converts them. That
   * happens at each read until the value is written again, so the conversion should depend on
   * nothing but the old value. Call this where the field is declared.
   *
   * @param version from 1 to 100
   * @return this field
   */
  <O> F migrate(int version, Class<O> oldType, Function<? super O, ? extends T> conversion);

  /** The same, from a generic type. */
  <O> F migrate(int version, TypeOf<O> oldType, Function<? super O, ? extends T> conversion);
}
