package dev.headstart.broker.ingress;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.JsonLineScanner;
import dev.headstart.core.message.JsonLineScanner.LineKind;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.MessageFields;
import dev.headstart.core.message.TagChecker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A JSON Lines body. {@link JsonLineScanner} reads the usual lines, and {@link MessageReader} a
 * range of lines from each unusual or invalid one.
 */
final class JsonLinesBody implements MessageSource {
  /** Ranges double up to this size, because each needs a new parser, and shrink at an error. */
  private static final int MAX_RANGE_BYTES = 256 << 10;

  private final byte[] body;
  private final LimitsConfig limits;
  private final boolean skipsInvalidLines;
  private volatile List<InvalidLineException> skippedLines = List.of();

  JsonLinesBody(byte[] body, LimitsConfig limits, boolean skipsInvalidLines) {
    this.body = body;
    this.limits = limits;
    // Skipping would acknowledge, and so lose, every message of a misconfigured sender.
    this.skipsInvalidLines = skipsInvalidLines && !LineValidator.hasOtherEncoding(body);
  }

  /** Returns the lines that {@link #readMessages} has skipped. */
  List<InvalidLineException> getSkippedLines() {
    return skippedLines;
  }

  @Override
  public void readMessages(KeyRules keyRules, MessageVisitor visitor) {
    Reading reading = new Reading(keyRules, visitor);
    while (reading.errors.size() <= InvalidLineException.MAX_COUNT && reading.scanUsualLines()) {
      reading.parseRange();
    }
    if (reading.errors.size() > (skipsInvalidLines ? InvalidLineException.MAX_COUNT : 0)) {
      throw InvalidLineException.createBodyError(reading.errors);
    }
    skippedLines = reading.errors;
  }

  @Override
  public int estimateBlockBytes() {
    return body.length;
  }

  /**
   * Returns false for an invalid message, whose error {@link MessageReader} then creates. {@code
   * tagChecker} is null for tags that have passed it.
   */
  private static boolean checkIdentifiers(
      MessageFields fields, KeyRules keyRules, @Nullable TagChecker tagChecker, long maxBytes) {
    try {
      keyRules.normalizeAndCheckSize("match", fields.match, maxBytes);
      keyRules.normalizeAndCheckSize("player", fields.player, maxBytes);
      Identifiers.checkSize("id", fields.id, maxBytes);
      Identifiers.checkSize("lang", fields.language, maxBytes);
      if (tagChecker != null && fields.tags.isPresent()) {
        tagChecker.checkTags(fields.tags);
      }
      return true;
    } catch (InvalidInputException e) {
      return false;
    }
  }

  /** One pass over the body. */
  private final class Reading {
    final List<InvalidLineException> errors = new ArrayList<>();

    private final MessageFields fields = new MessageFields();
    private final KeyRules keyRules;
    private final MessageVisitor visitor;
    private int lineStart;
    private int lineNumber = 1;
    private int rangeBytes;

    Reading(KeyRules keyRules, MessageVisitor visitor) {
      this.keyRules = keyRules;
      this.visitor = visitor;
    }

    /** Stops at the start of a line that needs {@link #parseRange}, or returns false at the end. */
    boolean scanUsualLines() {
      JsonLineScanner scanner =
          new JsonLineScanner(body, lineStart, body.length, limits.maxLineSize().bytes());
      long maxIdentifierBytes = limits.maxIdentifierSize().bytes();
      TagChecker tagChecker = new TagChecker(maxIdentifierBytes);
      int previousLineCount = lineNumber - 1;
      for (LineKind kind = scanner.scanLine(fields);
          kind != LineKind.END;
          kind = scanner.scanLine(fields)) {
        if (kind == LineKind.MESSAGE
            && checkIdentifiers(
                fields, keyRules, scanner.repeatsTags() ? null : tagChecker, maxIdentifierBytes)) {
          visitor.visitMessage(fields, previousLineCount + scanner.getLineNumber());
        } else if (kind != LineKind.BLANK) {
          lineStart = scanner.getLineStart();
          lineNumber = previousLineCount + scanner.getLineNumber();
          return true;
        }
      }
      return false;
    }

    /** Reads at least one line, and stops after the first invalid one. */
    void parseRange() {
      int end = findNextLine(Math.min(body.length, lineStart + rangeBytes));
      int lastLineNumber = Integer.MAX_VALUE;
      try (MessageReader reader =
          new MessageReader(
              Arrays.copyOfRange(body, lineStart, end), lineNumber, limits, keyRules)) {
        while (reader.readMessage(fields)) {
          visitor.visitMessage(fields, reader.getLineNumber());
        }
        rangeBytes = Math.min(MAX_RANGE_BYTES, 2 * (end - lineStart));
      } catch (InvalidLineException e) {
        errors.add(e);
        lastLineNumber = e.getLineNumber();
        rangeBytes = 0;
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read a body from memory", e);
      }
      for (; lineStart < end && lineNumber <= lastLineNumber; lineNumber++) {
        lineStart = findNextLine(lineStart);
      }
    }

    private int findNextLine(int index) {
      return Math.min(body.length, ByteSearch.findNewline(body, index, body.length) + 1);
    }
  }
}
