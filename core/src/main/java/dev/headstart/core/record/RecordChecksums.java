package dev.headstart.core.record;

/**
 * Identifies the message record and the score record that cover an offset. The offset alone does
 * not, because {@code recover} reuses the offsets of lost messages.
 *
 * @param endOffset the offset after the last one that both records cover
 */
public record RecordChecksums(long endOffset, int messageChecksum, int scoreChecksum) {}
