package dev.headstart.core.message;

import dev.headstart.core.InvalidInputException;

/** Applies the limits of tags to one message at a time, in any format. Not thread-safe. */
public final class TagChecker {
  private final Utf8Slice[] names = new Utf8Slice[Tags.MAX_COUNT];
  private final TagCursor cursor = new TagCursor();
  private final long maxValueBytes;
  private int count;

  public TagChecker(long maxValueBytes) {
    this.maxValueBytes = maxValueBytes;
  }

  /** Starts the next message. */
  public void reset() {
    count = 0;
  }

  /** Checks all encoded {@code tags} of the next message. */
  public void checkTags(Utf8Slice tags) {
    reset();
    for (cursor.pointAt(tags); cursor.next(); ) {
      checkTag(cursor.getName(), cursor.getValue());
    }
  }

  /**
   * Checks the message's next tag. The bytes of {@code name} must not change until {@link #reset}.
   *
   * @throws InvalidInputException if it exceeds a limit or repeats a name
   */
  public void checkTag(Utf8Slice name, Utf8Slice value) {
    if (count == Tags.MAX_COUNT) {
      throw new InvalidInputException("field \"tags\" has more than " + Tags.MAX_COUNT + " tags");
    }
    if (name.getLength() == 0 || name.getLength() > Tags.MAX_NAME_BYTES) {
      throw new InvalidInputException(
          "field \"tags\" has a name of %d bytes; a name must have 1 to %d"
              .formatted(name.getLength(), Tags.MAX_NAME_BYTES));
    }
    if (value.getLength() > maxValueBytes) {
      Identifiers.checkSize("tags." + name, value, maxValueBytes);
    }
    for (int index = 0; index < count; index++) {
      if (names[index].getLength() == name.getLength() && names[index].hasSameBytes(name)) {
        throw new InvalidInputException("field \"tags." + name + "\" occurs twice");
      }
    }
    if (names[count] == null) {
      names[count] = new Utf8Slice();
    }
    names[count++].set(name);
  }
}
