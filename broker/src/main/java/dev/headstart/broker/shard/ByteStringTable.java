package dev.headstart.broker.shard;

import java.util.Arrays;

/**
 * Gives each distinct byte string a small numeric id, with no object per string. Ids count up from
 * 0, and that of a removed string is reused. Not thread-safe, but lookups change nothing.
 */
public final class ByteStringTable {
  public static final int NO_ID = -1;

  private static final int INITIAL_CAPACITY = 16;
  private static final int MAX_CLEARED_SLOTS_PER_STRING = 16;

  /** Linear probing. An occupied slot holds 32 bits of the hash, and then the id + 1. */
  private long[] slots = new long[2 * INITIAL_CAPACITY];

  /** By id, the start and the end in {@link #arena}. A free id has the next one, and -1. */
  private int[] bounds = new int[2 * INITIAL_CAPACITY];

  private byte[] arena = new byte[16 * INITIAL_CAPACITY];
  private int arenaEnd;
  private int liveBytes;
  private int size;
  private int idLimit;
  private int firstFreeId = NO_ID;

  public int findId(byte[] bytes, int start, int end) {
    return (int) slots[findSlot(computeHash(bytes, start, end), bytes, start, end)] - 1;
  }

  /**
   * Returns {@link #findId} for each of the non-empty strings between consecutive {@code starts}. A
   * lookup has three dependent cache misses. Here each is in a loop of its own, in which the
   * processor overlaps those of many strings.
   */
  public int[] findIds(byte[] bytes, int[] starts) {
    int[] ids = new int[starts.length - 1];
    int[] hashes = new int[ids.length];
    for (int index = 0; index < ids.length; index++) {
      hashes[index] = computeHash(bytes, starts[index], starts[index + 1]);
    }
    int mask = slots.length - 1;
    long[] firstContents = new long[ids.length];
    for (int index = 0; index < ids.length; index++) {
      firstContents[index] = slots[hashes[index] & mask];
    }
    for (int index = 0; index < ids.length; index++) {
      long content = firstContents[index];
      for (int slot = hashes[index] + 1;
          content != 0 && getHash(content) != hashes[index];
          slot++) {
        content = slots[slot & mask];
      }
      ids[index] = (int) content - 1;
    }
    byte[] lastBytes = new byte[ids.length];
    for (int index = 0; index < ids.length; index++) {
      lastBytes[index] = arena[Math.max(0, getEnd(Math.max(0, ids[index])) - 1)];
    }
    for (int index = 0; index < ids.length; index++) {
      int id = ids[index];
      int end = starts[index + 1];
      if (id != NO_ID
          && (lastBytes[index] != bytes[end - 1]
              || !Arrays.equals(arena, getStart(id), getEnd(id), bytes, starts[index], end))) {
        ids[index] = findId(bytes, starts[index], end);
      }
    }
    return ids;
  }

  /** Returns the id of the string, which it adds if necessary. */
  public int addString(byte[] bytes, int start, int end) {
    int hash = computeHash(bytes, start, end);
    int slot = findSlot(hash, bytes, start, end);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    int id = storeString(bytes, start, end);
    slots[slot] = (long) hash << Integer.SIZE | (id + 1);
    if (2 * ++size > slots.length) {
      growSlots();
    }
    return id;
  }

  public void removeString(int id) {
    int mask = slots.length - 1;
    int hash = computeHash(arena, getStart(id), getEnd(id));
    int emptySlot = findSlot(hash, arena, getStart(id), getEnd(id));
    // Moves back each later string that the empty slot would cut off from its first slot.
    for (int slot = (emptySlot + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (((slot - getHash(slots[slot])) & mask) >= ((slot - emptySlot) & mask)) {
        slots[emptySlot] = slots[slot];
        emptySlot = slot;
      }
    }
    slots[emptySlot] = 0;
    liveBytes -= getEnd(id) - getStart(id);
    size--;
    bounds[2 * id] = firstFreeId;
    bounds[2 * id + 1] = -1;
    firstFreeId = id;
  }

  /** Removes every string, and keeps the memory. It invalidates the captured strings. */
  public void clear() {
    if (slots.length > MAX_CLEARED_SLOTS_PER_STRING * (size + INITIAL_CAPACITY)) {
      slots = new long[slots.length / 2];
    } else {
      Arrays.fill(slots, 0);
    }
    arenaEnd = 0;
    liveBytes = 0;
    size = 0;
    idLimit = 0;
    firstFreeId = NO_ID;
  }

  public int getSize() {
    return size;
  }

  /** Returns the total length of the strings. */
  public int getLengthBytes() {
    return liveBytes;
  }

  /** Returns the array that holds every string, until the next one is added. */
  public byte[] getBytes() {
    return arena;
  }

  public int getStart(int id) {
    return bounds[2 * id];
  }

  public int getEnd(int id) {
    return bounds[2 * id + 1];
  }

  public byte[] copyString(int id) {
    return Arrays.copyOfRange(arena, getStart(id), getEnd(id));
  }

  /** Returns a table from which another thread can read the current strings, only by their ids. */
  public ByteStringTable captureStrings() {
    ByteStringTable captured = new ByteStringTable();
    captured.arena = arena; // Stored bytes are never overwritten.
    captured.bounds = Arrays.copyOf(bounds, 2 * idLimit);
    return captured;
  }

  private int findSlot(int hash, byte[] bytes, int start, int end) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int id = (int) slots[slot] - 1;
      if (getHash(slots[slot]) == hash
          && Arrays.equals(arena, getStart(id), getEnd(id), bytes, start, end)) {
        break;
      }
    }
    return slot;
  }

  private int storeString(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length > arena.length - arenaEnd) {
      replaceArena(Math.addExact(liveBytes + length, (liveBytes + length) / 2));
    }
    int id = firstFreeId == NO_ID ? idLimit++ : firstFreeId;
    if (id == firstFreeId) {
      firstFreeId = bounds[2 * id];
    } else if (2 * id == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    System.arraycopy(bytes, start, arena, arenaEnd, length);
    bounds[2 * id] = arenaEnd;
    arenaEnd += length;
    bounds[2 * id + 1] = arenaEnd;
    liveBytes += length;
    return id;
  }

  /** Leaves out the removed strings. The extra byte for each id amortizes the pass over the ids. */
  private void replaceArena(int minBytes) {
    byte[] previous = arena;
    arena = new byte[minBytes + idLimit];
    if (liveBytes == arenaEnd) {
      System.arraycopy(previous, 0, arena, 0, arenaEnd);
      return;
    }
    arenaEnd = 0;
    for (int id = 0; id < idLimit; id++) {
      if (getEnd(id) >= 0) {
        int length = getEnd(id) - getStart(id);
        System.arraycopy(previous, getStart(id), arena, arenaEnd, length);
        bounds[2 * id] = arenaEnd;
        arenaEnd += length;
        bounds[2 * id + 1] = arenaEnd;
      }
    }
  }

  private void growSlots() {
    long[] previous = slots;
    slots = new long[2 * previous.length];
    int mask = slots.length - 1;
    for (long content : previous) {
      if (content != 0) {
        int slot = getHash(content) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = content;
      }
    }
  }

  private static int getHash(long slotContent) {
    return (int) (slotContent >>> Integer.SIZE);
  }

  private static int computeHash(byte[] bytes, int start, int end) {
    return (int) SeededHash.hashRange(bytes, start, end);
  }
}
