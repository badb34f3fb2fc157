package dev.headstart.broker.ingress;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.JsonLineScanner;
import dev.headstart.core.message.JsonLineScanner.LineKind;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.MessageFields;
import dev.headstart.core.message.TagChecker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * A JSON Lines body. {@link JsonLineScanner} reads it up to the first unusual or invalid line, and
 * {@link MessageReader} from there on.
 */
final class JsonLinesBody implements MessageSource {
  private final byte[] body;
  private final LimitsConfig limits;

  JsonLinesBody(byte[] body, LimitsConfig limits) {
    this.body = body;
    this.limits = limits;
  }

  @Override
  public void readMessages(KeyRules keyRules, MessageVisitor visitor) {
    MessageFields fields = new MessageFields();
    JsonLineScanner scanner =
        new JsonLineScanner(body, 0, body.length, limits.maxLineSize().bytes());
    long maxIdentifierBytes = limits.maxIdentifierSize().bytes();
    TagChecker tagChecker = new TagChecker(maxIdentifierBytes);
    for (LineKind kind = scanner.scanLine(fields);
        kind != LineKind.END;
        kind = scanner.scanLine(fields)) {
      if (kind == LineKind.MESSAGE
          && checkIdentifiers(fields, keyRules, tagChecker, maxIdentifierBytes)) {
        visitor.visitMessage(fields, scanner.getLineNumber());
      } else if (kind != LineKind.BLANK) {
        readRemainder(scanner.getLineStart(), scanner.getLineNumber(), keyRules, visitor);
        return;
      }
    }
  }

  @Override
  public int estimateBlockBytes() {
    return body.length;
  }

  /** Returns false for an invalid message, whose error {@link MessageReader} then creates. */
  private static boolean checkIdentifiers(
      MessageFields fields, KeyRules keyRules, TagChecker tagChecker, long maxBytes) {
    try {
      keyRules.normalizeAndCheckSize("match", fields.match, maxBytes);
      keyRules.normalizeAndCheckSize("player", fields.player, maxBytes);
      Identifiers.checkSize("id", fields.id, maxBytes);
      Identifiers.checkSize("lang", fields.language, maxBytes);
      if (fields.tags.isPresent()) {
        tagChecker.checkTags(fields.tags);
      }
      return true;
    } catch (InvalidInputException e) {
      return false;
    }
  }

  private void readRemainder(
      int start, int firstLineNumber, KeyRules keyRules, MessageVisitor visitor) {
    byte[] remainder = start == 0 ? body : Arrays.copyOfRange(body, start, body.length);
    MessageFields fields = new MessageFields();
    try (MessageReader reader = new MessageReader(remainder, firstLineNumber, limits, keyRules)) {
      while (reader.readMessage(fields)) {
        visitor.visitMessage(fields, reader.getLineNumber());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a body from memory", e);
    }
  }
}
