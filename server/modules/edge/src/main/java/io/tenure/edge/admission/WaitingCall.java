package io.tenure.edge.admission;

import io.tenure.edge.Result;
import java.util.function.Consumer;

/** A call for which there was no room. Exactly one of its two actions will be taken. */
public interface WaitingCall {
  /** The memory that it holds while it waits. */
  int bytes();

  /** There is room now, so it is to ask for admission again. */
  void proceed();

  void refuse();

  static WaitingCall of(int bytes, Runnable proceed, Consumer<Result> then) {
    return new WaitingCall() {
      @Override
      public int bytes() {
        return bytes;
      }

      @Override
      public void proceed() {
        proceed.run();
      }

      @Override
      public void refuse() {
        then.accept(Result.SHED);
      }
    };
  }
}
