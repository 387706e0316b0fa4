package io.tenure.host.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.wire.CallBody;
import io.tenure.wire.Hashes;
import java.util.ArrayList;
import java.util.List;

/**
 * A tenancy's activations by name.
 *
 * <p>It is many small hash tables, because one large table holds up the loop for over ten
 * milliseconds when it grows, and cannot be gone through a little at a time. Activations are their
 * own links, which saves each call two waits for memory.
 */
public final class Activations {
  public static final int PARTS = 1024;

  private final long salt;
  private final Activation[][] parts = new Activation[PARTS][];
  private final int[] sizes = new int[PARTS];
  private int size;

  public Activations(long salt) {
    this.salt = salt;
  }

  public int size() {
    return size;
  }

  /** Returns null if there is none. */
  public Activation get(String object) {
    int hash = hashOf(object);
    Activation found = firstInSlot(hash);
    while (found != null && !(found.hash == hash && found.object.equals(object))) {
      found = found.nextInSlot;
    }
    return found;
  }

  /** The same for a call's object, without making a string of its name. */
  public Activation get(CallBody call) {
    int hash = hashOf(call);
    return find(firstInSlot(hash), hash, call);
  }

  /** Searches the slot that starts with this one, which may be null. */
  static Activation find(Activation first, int hash, CallBody call) {
    Activation found = first;
    while (found != null && !(found.hash == hash && call.isFor(found.object))) {
      found = found.nextInSlot;
    }
    return found;
  }

  Activation firstInSlot(int hash) {
    Activation[] part = parts[partOf(hash)];
    return part == null ? null : part[slotOf(hash, part)];
  }

  public void add(Activation activation) {
    int index = partOf(activation.hash);
    if (parts[index] == null || sizes[index] == parts[index].length / 2) {
      List<Activation> all = copyOfPart(index);
      parts[index] = new Activation[Math.max(2, 4 * all.size())];
      all.forEach(this::link);
    }
    link(activation);
    sizes[index]++;
    size++;
  }

  public void remove(Activation activation) {
    int index = partOf(activation.hash);
    Activation[] part = parts[index];
    int slot = slotOf(activation.hash, part);
    if (part[slot].equals(activation)) {
      part[slot] = activation.nextInSlot;
    } else {
      Activation before = part[slot];
      while (!before.nextInSlot.equals(activation)) {
        before = before.nextInSlot;
      }
      before.nextInSlot = activation.nextInSlot;
    }
    activation.nextInSlot = null;
    sizes[index]--;
    size--;
  }

  public List<Activation> copyOfPart(int index) {
    List<Activation> all = new ArrayList<>(sizes[index]);
    for (int slot = 0; all.size() < sizes[index]; slot++) {
      for (Activation each = parts[index][slot]; each != null; each = each.nextInSlot) {
        all.add(each);
      }
    }
    return all;
  }

  public List<Activation> removeAll() {
    List<Activation> all = new ArrayList<>(size);
    for (int index = 0; index < PARTS; index++) {
      all.addAll(copyOfPart(index));
    }
    all.forEach(this::remove);
    return all;
  }

  private void link(Activation activation) {
    Activation[] part = parts[partOf(activation.hash)];
    int slot = slotOf(activation.hash, part);
    activation.nextInSlot = part[slot];
    part[slot] = activation;
  }

  /** Salted, or a caller could choose names that all fall into one slot. */
  int hashOf(String object) {
    byte[] name = object.getBytes(UTF_8);
    return hashOf(name, name.length);
  }

  int hashOf(CallBody call) {
    return hashOf(call.text(), call.methodAt());
  }

  private int hashOf(byte[] text, int length) {
    return (int) Hashes.salted(salt, text, length) & Integer.MAX_VALUE;
  }

  private static int partOf(int hash) {
    return hash % PARTS;
  }

  private static int slotOf(int hash, Activation[] part) {
    return (hash / PARTS) & (part.length - 1);
  }
}
