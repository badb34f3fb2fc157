package dev.headstart.replication.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.DurableFiles;
import dev.headstart.replication.FileContent;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;

/** Ratis's file of the current term and vote. It has no checksum. No node may be open. */
record TermFile(Path path) {
  /** {@code votedFor} is the candidate of {@code term}, or empty. */
  record Vote(long term, String votedFor) {}

  /** Returns empty if the file is missing, torn or malformed. */
  Optional<Vote> readVote() throws IOException {
    String text = new String(FileContent.read(path).getBytes().orElse(new byte[0]), UTF_8);
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(text));
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
    String term = properties.getProperty("term", "");
    String votedFor = properties.getProperty("votedFor");
    return text.endsWith("\n") && term.matches("\\d{1,18}") && votedFor != null
        ? Optional.of(new Vote(Long.parseLong(term), votedFor))
        : Optional.empty();
  }

  /** Stores {@code vote} unless the file has at least its term. Returns the stored vote. */
  Vote raiseTo(Vote vote) throws IOException {
    Optional<Vote> stored = readVote().filter(current -> current.term() >= vote.term());
    if (stored.isEmpty()) {
      String text = "term=" + vote.term() + "\nvotedFor=" + vote.votedFor() + "\n";
      DurableFiles.replaceContent(path, text.getBytes(UTF_8));
    }
    return stored.orElse(vote);
  }
}
