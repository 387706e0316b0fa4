package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.runtime.sandbox.StopCheck;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Puts a document's structs into the order that every Yjs peer gives them. Nothing else here needs
 * that order, so it is worked out only for {@link IdleDeletions}.
 */
final class DocumentLayout {
  /** The document has a gap, or would take too long. */
  static final class Unknown extends Exception {
    private static final long serialVersionUID = 1;

    Unknown() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** The elements of one shared type, or the values that one key of a map has had. */
  static final class Chain {
    /** The struct whose content is that type. Null at the top level. */
    final Piece owner;

    /** If so, only its last element counts. */
    final boolean isKeyOfMap;

    Piece first;

    private Chain(Piece owner, boolean isKeyOfMap) {
      this.owner = owner;
      this.isKeyOfMap = isKeyOfMap;
    }
  }

  /** A struct, or a part of one that an insertion has divided. */
  static final class Piece {
    final Struct struct;
    final long start;
    long end;

    /** Null if it has no place, since its type was deleted before it came. */
    Chain chain;

    Piece next;

    private Piece(Struct struct, long start, long end) {
      this.struct = struct;
      this.start = start;
      this.end = end;
    }

    long client() {
      return struct.id().client();
    }

    private Struct.Id insertedAfter() {
      return start == struct.start() ? struct.left() : new Struct.Id(client(), start - 1);
    }
  }

  private static final int MOST_STRUCTS = 500_000;
  private static final int MOST_STEPS = 5_000_000;

  private final Map<Long, TreeMap<Long, Piece>> placed = new HashMap<>();
  private final Map<Long, Queue<Struct>> waiting = new HashMap<>();

  /** By their type and key, as a struct encodes those. */
  private final Map<ByteString, Chain> chains = new HashMap<>();

  private final Map<ByteString, Chain> chainsOfKeys = new HashMap<>();
  private int structs;
  private int steps;

  /** Each client's structs must come in the order of their clocks. */
  void add(Struct struct) {
    if (++structs <= MOST_STRUCTS && struct.start() < struct.end()) {
      waiting.computeIfAbsent(struct.id().client(), _ -> new ArrayDeque<>()).add(struct);
    }
  }

  /** Places each struct after those that it refers to. */
  void placeAll() throws Unknown {
    if (structs > MOST_STRUCTS) {
      throw new Unknown();
    }
    Deque<Struct> blocked = new ArrayDeque<>();
    for (Queue<Struct> ofClient : waiting.values()) {
      while (!blocked.isEmpty() || !ofClient.isEmpty()) {
        step();
        Struct struct = blocked.isEmpty() ? ofClient.remove() : blocked.pop();
        Struct.Id missing = firstMissing(struct.left(), struct.right(), struct.parentId());
        if (missing == null) {
          place(struct);
        } else if (waiting.containsKey(missing.client())
            && !waiting.get(missing.client()).isEmpty()) {
          blocked.push(struct);
          blocked.push(waiting.get(missing.client()).remove());
        } else {
          throw new Unknown();
        }
      }
    }
  }

  private Struct.Id firstMissing(Struct.Id... ids) {
    for (Struct.Id id : ids) {
      if (id != null && find(id) == null) {
        return id;
      }
    }
    return null;
  }

  /** Those that have some of the range's clocks, which must all be known. */
  Collection<Piece> piecesIn(UpdateReader.Deletion range) throws Unknown {
    List<Piece> found = new ArrayList<>();
    for (long clock = range.start(); clock < range.end(); clock = found.getLast().end) {
      step();
      Piece piece = find(new Struct.Id(range.client(), clock));
      if (piece == null) {
        throw new Unknown();
      }
      found.add(piece);
    }
    return found;
  }

  void step() throws Unknown {
    StopCheck.checkLoop();
    if (++steps > MOST_STEPS) {
      throw new Unknown();
    }
  }

  private Piece find(Struct.Id id) {
    TreeMap<Long, Piece> ofClient = placed.get(id.client());
    Map.Entry<Long, Piece> entry = ofClient == null ? null : ofClient.floorEntry(id.clock());
    return entry != null && id.clock() < entry.getValue().end ? entry.getValue() : null;
  }

  private void place(Struct struct) throws Unknown {
    Piece right = struct.right() == null ? null : find(struct.right());
    if (right != null && right.start < struct.right().clock()) {
      right = divide(right, struct.right().clock());
    }
    Piece left = struct.left() == null ? null : find(struct.left());
    if (left != null && struct.left().clock() + 1 < left.end) {
      var _ = divide(left, struct.left().clock() + 1);
    }
    var piece = new Piece(struct, struct.start(), struct.end());
    piece.chain = chainOf(struct, left, right);
    if (piece.chain != null) {
      linkAfter(predecessorOf(piece, left, right), piece);
    }
    placed.computeIfAbsent(piece.client(), _ -> new TreeMap<>()).put(piece.start, piece);
  }

  /** Returns the part from this clock on. */
  private Piece divide(Piece whole, long clock) {
    var rest = new Piece(whole.struct, clock, whole.end);
    whole.end = clock;
    rest.chain = whole.chain;
    if (rest.chain != null) {
      linkAfter(whole, rest);
    }
    placed.get(rest.client()).put(clock, rest);
    return rest;
  }

  private Chain chainOf(Struct struct, Piece left, Piece right) {
    if (struct.content().kind() == Content.COLLECTED
        || (left != null && left.chain == null)
        || (right != null && right.chain == null)) {
      return null;
    } else if (left != null || right != null) {
      return (left != null ? left : right).chain;
    }
    Piece owner = struct.parentId() == null ? null : find(struct.parentId());
    if (owner != null && owner.struct.content().kind() != Content.NESTED_TYPE) {
      return null;
    }
    return (struct.isInMap() ? chainsOfKeys : chains)
        .computeIfAbsent(struct.parent(), _ -> new Chain(owner, struct.isInMap()));
  }

  /**
   * What lies between its two neighbours was inserted at the same time. Among rivals for one place
   * the lower client comes first, and each is followed by all that was inserted after it.
   */
  private Piece predecessorOf(Piece piece, Piece left, Piece right) throws Unknown {
    Piece best = left;
    Set<Piece> passed = new HashSet<>(0);
    Set<Piece> passedSinceBest = new HashSet<>(0);
    for (Piece other = left == null ? piece.chain.first : left.next;
        other != null && !other.equals(right);
        other = other.next) {
      step();
      passed.add(other);
      passedSinceBest.add(other);
      Struct.Id anchor = other.insertedAfter();
      boolean comesFirst;
      if (Objects.equals(anchor, piece.struct.left())) {
        comesFirst = other.client() < piece.client();
        if (!comesFirst && Objects.equals(other.struct.right(), piece.struct.right())) {
          break;
        }
      } else if (anchor != null && passed.contains(find(anchor))) {
        comesFirst = !passedSinceBest.contains(find(anchor));
      } else {
        break;
      }
      if (comesFirst) {
        best = other;
        passedSinceBest = new HashSet<>(0);
      }
    }
    return best;
  }

  private static void linkAfter(Piece before, Piece piece) {
    if (before == null) {
      piece.next = piece.chain.first;
      piece.chain.first = piece;
    } else {
      piece.next = before.next;
      before.next = piece;
    }
  }
}
