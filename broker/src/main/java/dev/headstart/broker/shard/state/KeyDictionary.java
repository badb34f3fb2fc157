package dev.headstart.broker.shard.state;

import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.core.message.Identifiers;
import java.util.Arrays;

/**
 * The numeric ids of a replica's keys and matches, by which the other parts index their arrays. Ids
 * differ between replicas, so no file and no order of rows may depend on them.
 *
 * <p>A key keeps its id until each holder that retained it has released it. The apply thread
 * writes, and reads without a lock. Other threads read while they hold this object's monitor.
 */
final class KeyDictionary {
  /**
   * A match as it is stored. {@code normalizedName} is its NFC, because release 0.1 stored other
   * forms.
   */
  record Match(int id, String name, String normalizedName) {}

  /** The parts that keep key ids. */
  enum Holder {
    KEY_TABLE(1),
    OPEN_SECOND(2);

    private final byte bit;

    Holder(int bit) {
      this.bit = (byte) bit;
    }
  }

  private final ByteStringTable keys = new ByteStringTable();
  private final ByteStringTable matchNames = new ByteStringTable();
  private int[] matchIdsByKey = new int[16];
  private byte[] holderBitsByKey = new byte[16];
  private Match[] matches = new Match[16];
  private int[] keyCountsByMatch = new int[16];

  /** Returns {@code values}, or a longer copy that has the index {@code index}. */
  static int[] growArray(int[] values, int index) {
    return index < values.length ? values : Arrays.copyOf(values, index + index / 2 + 16);
  }

  /** Returns the id of an encoded key, which the caller must retain if the key may be new. */
  int resolveKey(byte[] bytes, int start, int end) {
    int id = keys.findId(bytes, start, end);
    return id == ByteStringTable.NO_ID ? addKey(bytes, start, end) : id;
  }

  int resolveKey(MessageKey key) {
    byte[] bytes = key.toByteArray();
    return resolveKey(bytes, 0, bytes.length);
  }

  /** Returns {@link ByteStringTable#NO_ID} for an unknown key. */
  int findId(MessageKey key) {
    byte[] bytes = key.toByteArray();
    return keys.findId(bytes, 0, bytes.length);
  }

  /** Has no effect if {@code holder} has already retained the key. */
  void retainKey(int id, Holder holder) {
    holderBitsByKey[id] |= holder.bit;
  }

  void releaseKey(int id, Holder holder) {
    holderBitsByKey[id] &= (byte) ~holder.bit;
    if (holderBitsByKey[id] == 0) {
      removeKey(id);
    }
  }

  /** Returns a number above every key id. */
  int getKeyIdLimit() {
    return matchIdsByKey.length;
  }

  /** Returns a number above every match id. */
  int getMatchIdLimit() {
    return matches.length;
  }

  int getMatchId(int keyId) {
    return matchIdsByKey[keyId];
  }

  /** The id of a removed match is valid until the next key is resolved. */
  Match getMatch(int matchId) {
    return matches[matchId];
  }

  MessageKey copyKey(int id) {
    return MessageKey.wrap(keys.copyString(id));
  }

  /** Returns the encoded keys by id. Callers must not modify the table. */
  ByteStringTable getKeys() {
    return keys;
  }

  private synchronized int addKey(byte[] bytes, int start, int end) {
    int id = keys.addString(bytes, start, end);
    int matchId = matchNames.addString(bytes, start, MessageKey.findFieldEnd(bytes, start));
    if (id == matchIdsByKey.length) {
      matchIdsByKey = growArray(matchIdsByKey, id);
      holderBitsByKey = Arrays.copyOf(holderBitsByKey, matchIdsByKey.length);
    }
    if (matchId == matches.length) {
      keyCountsByMatch = growArray(keyCountsByMatch, matchId);
      matches = Arrays.copyOf(matches, keyCountsByMatch.length);
    }
    matchIdsByKey[id] = matchId;
    if (keyCountsByMatch[matchId]++ == 0) {
      String name = copyKey(id).getMatch();
      matches[matchId] = new Match(matchId, name, Identifiers.normalize(name));
    }
    return id;
  }

  private synchronized void removeKey(int id) {
    keys.removeString(id);
    if (--keyCountsByMatch[matchIdsByKey[id]] == 0) {
      matchNames.removeString(matchIdsByKey[id]);
    }
  }
}
