package dev.headstart.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.io.CorruptDataException;
import java.util.Arrays;

/**
 * The encoding of the model that gave each of a sequence of scores: a count and a name for each run
 * of equal names. An empty name stands for no model.
 */
public final class ModelNames {
  private ModelNames() {}

  public static String[] repeatName(String name, int count) {
    String[] names = new String[count];
    Arrays.fill(names, name);
    return names;
  }

  public static void writeNames(String[] names, BinaryWriter writer) {
    for (int start = 0; start < names.length; ) {
      int end = findRunEnd(names, start);
      writer.writeInt(end - start);
      writer.writeString(names[start]);
      start = end;
    }
  }

  public static int getEncodedBytes(String[] names) {
    int length = 0;
    for (int start = 0; start < names.length; start = findRunEnd(names, start)) {
      length += 2 * Integer.BYTES + names[start].getBytes(UTF_8).length;
    }
    return length;
  }

  public static String[] readNames(BinaryReader reader, int count) {
    String[] names = new String[count];
    for (int start = 0; start < count; ) {
      int runLength = reader.readInt();
      if (runLength <= 0 || runLength > count - start) {
        throw new CorruptDataException(
            "a run of " + runLength + " model names starts at index " + start + " of " + count);
      }
      Arrays.fill(names, start, start + runLength, reader.readString());
      start += runLength;
    }
    return names;
  }

  private static int findRunEnd(String[] names, int start) {
    int end = start + 1;
    while (end < names.length && names[end].equals(names[end - 1])) {
      end++;
    }
    return end;
  }
}
