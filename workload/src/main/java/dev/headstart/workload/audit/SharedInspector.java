package dev.headstart.workload.audit;

import dev.headstart.client.ScoredMessage;
import org.jspecify.annotations.Nullable;

/**
 * Compares records with the trace, in a replay whose parts share a shard. Consecutive records
 * mostly have the same id prefix and line, which it remembers. Not thread-safe.
 */
final class SharedInspector {
  private final ExpectedMessages expected;
  private final Findings findings;
  private String lastText = "";
  private int lastSeparator = -1;
  private @Nullable SharedId lastId;
  private ExpectedMessages.@Nullable Line lastLine;

  SharedInspector(ExpectedMessages expected, Findings findings) {
    this.expected = expected;
    this.findings = findings;
  }

  void inspectRecord(ScoredMessage message, String id, InspectedRecords records, int recordIndex) {
    if (!id.startsWith(expected.runPrefix)) {
      return;
    }
    int separator = id.lastIndexOf(':');
    if (separator != lastSeparator || !id.regionMatches(0, lastText, 0, separator)) {
      lastId = SharedId.parseFields(id, expected.runPrefix.length(), separator);
      lastText = id;
      lastSeparator = separator;
    }
    int index = RecordInspector.parseNumber(id, separator + 1, id.length());
    if (lastId == null || index < 0) {
      findings.addViolation(Violation.ALTERED, message, "id " + id);
      return;
    }
    long number = lastId.baseNumber() + index;
    if (lastLine == null || !lastLine.hasNumber(number)) {
      lastLine = expected.findLine(number);
    }
    ExpectedMessages.Line line = lastLine;
    if (line == null) {
      findings.addViolation(Violation.DUPLICATED, message, "id " + id);
      return;
    }
    int lineIndex = (int) (number - line.span.firstId());
    if (!line.span.line().match().equals(message.match())
        || !line.player.equals(RecordInspector.getPlayer(message))
        || !expected.texts.getText(line.span, lineIndex, line.ownText).equals(message.text())) {
      findings.addViolation(Violation.ALTERED, message, "the match, player or text of id " + id);
    }
    records.sharedIds[recordIndex] = lastId;
    records.lines[recordIndex] = line;
    records.batchIndexes[recordIndex] = index;
  }
}
