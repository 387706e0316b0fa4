package io.tenure.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.Callable;

/**
 * Work in the outside world, such as a payment. Write it as a record, whose members are its input,
 * and pass it to {@link DurableObject#startEffect}.
 *
 * <p>It runs on a thread of its own, once the turn that started it has been saved, and may block
 * for up to 30 minutes. It cannot touch the object's state. <b>It may run more than once</b>: again
 * after a failover, and up to five times if it throws. So give {@link Context#key} to the service
 * that it calls. Exactly one outcome reaches {@link DurableObject#onEffect}.
 *
 * <p>A long effect can save its progress in {@linkplain Context#step steps}.
 */
public interface Effect {
  /**
   * Does the work. The thread is interrupted if the effect is {@linkplain
   * DurableObject#cancelEffect cancelled}, or if the object goes to another host.
   *
   * @return any value that can be written as JSON, or null
   * @throws Rejected to fail at once, without another attempt
   */
  Object run(Context context) throws Exception;

  /** What one run of an effect may use. */
  interface Context {
    /** A UUID that is the same in every run of this effect. Use it as an idempotency key. */
    String key();

    /**
     * The epoch of the object's present owner. A later owner has a higher one, so a service that
     * remembers the highest for each object can refuse an owner that has been replaced.
     */
    long epoch();

    /** As {@link DurableObject#config(String)}. */
    String config(String name);

    /**
     * Tells the object's subscribers of progress, by an ordinary event. Events keep their order,
     * and come before those of {@link DurableObject#onEffect}. This waits if many are still
     * unsaved.
     *
     * @throws InterruptedException if this run has been stopped
     */
    void emit(Object data) throws InterruptedException;

    /**
     * Adds to the body of the response that {@link DurableObject#streamOf} has made of this effect.
     * It waits while the client is behind.
     *
     * @return false if nobody reads that response any more, as after a failover. The effect may go
     *     on all the same
     * @throws InterruptedException if this run has been stopped
     */
    boolean write(byte[] bytes) throws InterruptedException;

    /** The same for text, in UTF-8. A surrogate pair may be divided between two writes. */
    default boolean write(String text) throws InterruptedException {
      return write(text.getBytes(UTF_8));
    }

    /**
     * Does the work, and returns its result once that is durable. In any later run of this effect,
     * as after a failover or a deploy, it returns the saved result instead.
     *
     * <p>Work that throws or is cut short is done again. So give a service {@code key() + name} as
     * its idempotency key. Each saved step gives the effect its time and its attempts afresh.
     *
     * @param name may be used for one step only, and must be the same in every run
     * @param type of the result, which is stored like the value of a cell
     * @throws InterruptedException if this run has been stopped
     */
    <T> T step(String name, Class<T> type, Callable<T> work) throws Exception;

    /** The same, for a generic type. */
    <T> T step(String name, TypeOf<T> type, Callable<T> work) throws Exception;

    /** The same, for work without a result. */
    default void step(String name, Work work) throws Exception {
      var _ =
          step(
              name,
              Boolean.class,
              () -> {
                work.run();
                return true;
              });
    }

    /** A step that has no result. */
    interface Work {
      void run() throws Exception;
    }
  }
}
