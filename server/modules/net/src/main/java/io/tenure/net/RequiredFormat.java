package io.tenure.net;

import io.tenure.wire.Formats;
import java.util.function.IntConsumer;

/**
 * The one of the {@link Formats} that a peer must support to have a link with this node.
 *
 * <p>A node learns it from its data folder, from the cluster map, and from the hello of a store or
 * a coordinator. The hello matters for a node that has come back with an old or empty disk: it cuts
 * off older builds before it hears anything that it might pass on to them. Any thread may use this
 * class.
 */
public final class RequiredFormat {
  private volatile int format = Formats.FIRST;
  private IntConsumer save = _ -> {};

  /** Goes on from a saved format. Each higher one is saved before it takes effect. */
  public synchronized void resume(int saved, IntConsumer save) {
    this.format = saved;
    this.save = save;
  }

  public int get() {
    return format;
  }

  /** Does nothing unless the format is higher than the present one, and this build supports it. */
  public synchronized void raise(int higher) {
    if (higher > format && higher <= Formats.NEWEST) {
      save.accept(higher);
      format = higher;
    }
  }
}
