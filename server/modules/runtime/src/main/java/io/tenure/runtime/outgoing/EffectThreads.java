package io.tenure.runtime.outgoing;

/** Runs effects apart from the host's loop and from turns, since they may block for minutes. */
public interface EffectThreads {
  /** An effect mostly waits for the network, so each has a virtual thread. */
  EffectThreads VIRTUAL = task -> Thread.ofVirtual().name("effect").start(task)::interrupt;

  /** Starts the task, and returns what interrupts it. */
  Runnable start(Runnable task);
}
