package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;

/** The links of doubly linked lists of ids. An id is in one of them at most. Not thread-safe. */
final class IdLists {
  private static final int NO_ID = ByteStringTable.NO_ID;

  /** The ends of one list. */
  static final class Head {
    private int firstId = NO_ID;
    private int lastId = NO_ID;
    private int size;

    int getFirstId() {
      return firstId;
    }

    int getSize() {
      return size;
    }
  }

  /** By id, the previous id and the next one. */
  private int[] links = new int[0];

  int getNextId(int id) {
    return links[2 * id + 1];
  }

  void appendId(Head list, int id) {
    if (2 * id + 1 >= links.length) { // Storing a reference costs a memory fence under G1.
      links = KeyDictionary.growArray(links, 2 * id + 1);
    }
    linkIds(list, list.lastId, id);
    linkIds(list, id, NO_ID);
    list.size++;
  }

  void removeId(Head list, int id) {
    linkIds(list, links[2 * id], links[2 * id + 1]);
    list.size--;
  }

  IdLists copy() {
    IdLists copy = new IdLists();
    copy.links = links.clone();
    return copy;
  }

  private void linkIds(Head list, int previousId, int nextId) {
    if (previousId == NO_ID) {
      list.firstId = nextId;
    } else {
      links[2 * previousId + 1] = nextId;
    }
    if (nextId == NO_ID) {
      list.lastId = previousId;
    } else {
      links[2 * nextId] = previousId;
    }
  }
}
