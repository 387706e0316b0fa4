package io.tenure.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.tenure.host.hold.Holds;
import io.tenure.wire.Death;
import io.tenure.wire.Suspects;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A table of the code that a host is running, in memory that outlives its process. A {@link
 * Witness} sends it to the other hosts without TLS. So it is signed and masked with keys that
 * follow from the cluster's secret, and it holds hashes instead of names.
 */
final class Will {
  static final int NO_SLOT = -1;

  /** What ends a process without a word mostly does so at once. An operator is slower. */
  static final long JUST_BEGUN_MILLIS = 500;

  /** After so long a run may lose its slot to another. */
  private static final long RECENT_MILLIS = 5000;

  // The header has the process, the node's id, their signature, and when it was last known to live.
  private static final int NODE_AT = 8;
  private static final int SIGNATURE_AT = 72;
  private static final int ALIVE_AT = 104;
  private static final int HEADER_BYTES = 128;

  // A slot has the run's start or 0, its suspect, its thread, and what begin takes as untried.
  private static final int SUSPECT_AT = 8;
  private static final int THREAD_AT = 16;
  private static final int UNTRIED_AT = 24;
  private static final int SLOT_BYTES = 64;

  private static final int SLOTS_OF_A_KIND = 64;
  private static final int MOST_PROBES = 16;
  static final int BYTES = HEADER_BYTES + 2 * SLOTS_OF_A_KIND * SLOT_BYTES;

  private static final String NAME_OF_CARRIERS = "ForkJoinPool-";
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private record Run(long suspect, long ageMillis, int thread, long untried) {}

  private final ByteBuffer memory;
  private final ByteBuffer mask;

  private Will(ByteBuffer memory, ByteString secret) {
    this.memory = memory;
    try {
      Cipher stream = Cipher.getInstance("AES/CTR/NoPadding");
      stream.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(derive(secret, "mask of a will", memory), "AES"),
          new IvParameterSpec(new byte[16]));
      mask = ByteBuffer.wrap(stream.doFinal(new byte[BYTES]));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no AES", e);
    }
  }

  /** The memory is direct, and holds zeros. */
  static Will drawUp(ByteBuffer memory, long process, String node, ByteString secret) {
    memory.putLong(0, process).put(NODE_AT, node.getBytes(US_ASCII));
    memory.put(SIGNATURE_AT, signatureOf(memory, secret));
    return new Will(memory, secret);
  }

  private static byte[] signatureOf(ByteBuffer will, ByteString secret) {
    return derive(secret, "signature of a will", will);
  }

  private static byte[] derive(ByteString secret, String purpose, ByteBuffer will) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      byte[] key = secret.concat(ByteString.copyFromUtf8(purpose)).toByteArray();
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      mac.update(will.slice(0, SIGNATURE_AT));
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no HMAC", e);
    }
  }

  void noteAlive(long wallMillis) {
    memory.putLong(ALIVE_AT, wallMillis);
  }

  static long aliveMillis(byte[] will) {
    return will.length == BYTES ? ByteBuffer.wrap(will).getLong(ALIVE_AT) : 0;
  }

  /**
   * Returns the run's slot, or {@link #NO_SLOT}. Any thread may call this.
   *
   * @param thread the operating system's number for it, or 0
   * @param untried the narrowed suspect if that has yet to get to its end in this process, or else
   *     0
   */
  int begin(long suspect, int thread, long untried, long wallMillis) {
    int first = Suspects.isEffect(suspect) ? SLOTS_OF_A_KIND : 0;
    for (int probe = 0; probe < MOST_PROBES; probe++) {
      int index = first + (int) ((Thread.currentThread().threadId() + probe) % SLOTS_OF_A_KIND);
      int slot = HEADER_BYTES + index * SLOT_BYTES;
      long beganMillis = (long) LONGS.getOpaque(memory, slot);
      if (Math.abs(wallMillis - beganMillis) > RECENT_MILLIS
          && LONGS.compareAndSet(memory, slot, beganMillis, wallMillis)) {
        memory.putLong(slot + SUSPECT_AT, suspect ^ mask.getLong(slot));
        memory.putInt(slot + THREAD_AT, thread);
        memory.putLong(slot + UNTRIED_AT, untried ^ mask.getLong(slot + UNTRIED_AT));
        return slot;
      }
    }
    return NO_SLOT;
  }

  void end(int slot, long beganMillis) {
    if (slot != NO_SLOT) {
      LONGS.compareAndSet(memory, slot, beganMillis, 0L);
    }
  }

  /**
   * Empty unless a host of this cluster has drawn up the will.
   *
   * @param crashedThread its number and its name, or empty if the JVM did not report a crash
   */
  static Optional<Death> read(byte[] bytes, String crashedThread, ByteString secret) {
    ByteBuffer memory = ByteBuffer.wrap(bytes);
    if (bytes.length != BYTES
        || secret.isEmpty()
        || !MessageDigest.isEqual(
            signatureOf(memory, secret), Arrays.copyOfRange(bytes, SIGNATURE_AT, ALIVE_AT))) {
      return Optional.empty();
    }
    List<Run> runs = new Will(memory, secret).runs();
    List<Long> crashed = runningOn(crashedThread, runs);
    return Optional.of(
        Death.newBuilder()
            .setProcess(memory.getLong(0))
            .setNode(new String(bytes, NODE_AT, SIGNATURE_AT - NODE_AT, US_ASCII).trim())
            .setCause(crashed.isEmpty() ? Death.Cause.UNKNOWN : Death.Cause.CRASH)
            .addAllSuspects(crashed.isEmpty() ? justBegunAndUntried(runs) : crashed)
            .build());
  }

  private static List<Long> justBegunAndUntried(List<Run> runs) {
    return runs.stream()
        .filter(run -> run.untried != 0 && run.ageMillis <= JUST_BEGUN_MILLIS)
        .map(Run::untried)
        .distinct()
        .limit(Holds.MOST_SUSPECTS)
        .toList();
  }

  /** Nothing says which effect a carrier thread was running, so the recent ones are blamed. */
  private static List<Long> runningOn(String thread, List<Run> runs) {
    if (!thread.contains(" " + NAME_OF_CARRIERS)) {
      return suspects(runs, run -> run.thread != 0 && thread.startsWith(run.thread + " "));
    }
    List<Run> effects = runs.stream().filter(run -> Suspects.isEffect(run.suspect)).toList();
    List<Long> recent = suspects(effects, run -> run.ageMillis <= RECENT_MILLIS);
    return recent.isEmpty() ? suspects(effects, _ -> true) : recent;
  }

  private static List<Long> suspects(List<Run> runs, Predicate<Run> isSuspect) {
    return runs.stream()
        .filter(isSuspect)
        .sorted(Comparator.comparingLong(Run::ageMillis))
        .map(Run::suspect)
        .distinct()
        .limit(Holds.MOST_SUSPECTS)
        .toList();
  }

  private List<Run> runs() {
    List<Run> runs = new ArrayList<>();
    for (int slot = HEADER_BYTES; slot < BYTES; slot += SLOT_BYTES) {
      if (memory.getLong(slot) != 0) {
        runs.add(
            new Run(
                memory.getLong(slot + SUSPECT_AT) ^ mask.getLong(slot),
                memory.getLong(ALIVE_AT) - memory.getLong(slot),
                memory.getInt(slot + THREAD_AT),
                memory.getLong(slot + UNTRIED_AT) ^ mask.getLong(slot + UNTRIED_AT)));
      }
    }
    return runs;
  }
}
