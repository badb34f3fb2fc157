package dev.headstart.scorer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Builds the term table from VADER's word list, the project's lists and the modifiers. */
final class LexiconLoader {
  private static final String NEGATIONS =
      "no, not, never, nothing, neither, nor, without, hardly, barely, cannot, can't, don't,"
          + " doesn't, didn't, isn't, aren't, wasn't, weren't, won't, wouldn't, couldn't,"
          + " shouldn't, hasn't, haven't, ain't";
  private static final String INTENSIFIERS =
      "very, so, really, absolutely, absolute, totally, completely, extremely, incredibly, utterly,"
          + " utter, such, most, bloody, fucking";
  private static final String DIMINISHERS = "slightly, somewhat, kinda, bit, almost";
  private static final Pattern WORDS = Pattern.compile("[a-zA-Z0-9]+|[a-z]{2,}[a-z' -]+");
  private static final Pattern NUMBER_OR_LETTER = Pattern.compile("[0-9]+|[a-z]");

  private final TermTable table;

  private LexiconLoader(TermTable table) {
    this.table = table;
  }

  static TermTable loadMultilingualTable(TermTable englishTable) {
    LexiconLoader loader = new LexiconLoader(englishTable.copyTable());
    for (String[] row : readRows("/dev/headstart/scorer/multilingual-lexicon.tsv", UTF_8)) {
      loader.addTerms(
          row[1],
          row[0].startsWith("x")
              ? new Term(0, Float.parseFloat(row[0].substring(1)))
              : new Term(Float.parseFloat(row[0]), 1));
    }
    return loader.table;
  }

  static TermTable loadEnglishTable() {
    LexiconLoader loader = new LexiconLoader(new TermTable());
    for (String[] row : readRows("/vader_sentiment_lexicon.txt", ISO_8859_1)) {
      loader.addVaderEntry(row[0], new Term(Float.parseFloat(row[1]), 1));
    }
    for (String[] row : readRows("/dev/headstart/scorer/football-lexicon.tsv", UTF_8)) {
      loader.addTerms(row[1], new Term(Float.parseFloat(row[0]), 1));
    }
    loader.addTerms(NEGATIONS, new Term(0, -0.74f));
    loader.addTerms(INTENSIFIERS, new Term(0, 1.25f));
    loader.addTerms(DIMINISHERS, new Term(0, 0.6f));
    return loader.table;
  }

  private static List<String[]> readRows(String resourceName, Charset charset) {
    List<String[]> rows = new ArrayList<>();
    for (String line : ClassPathResources.readLines(resourceName, charset)) {
      if (!line.isBlank() && !line.startsWith("# ")) {
        rows.add(line.split("\t", 3));
      }
    }
    return rows;
  }

  private void addVaderEntry(String text, Term term) {
    if (isLowerCaseWord(text)) {
      addTerm(text, term); // Nearly all entries, which the patterns would only slow down.
      return;
    }
    if (NUMBER_OR_LETTER.matcher(text).matches()) {
      return; // VADER lists "86" as negative slang; in a match it is a minute.
    }
    if (WORDS.matcher(text).matches()) {
      addTerm(text, term);
    } else {
      byte[] utf8 = text.getBytes(UTF_8);
      table.put(TermScanner.hashEmoticon(utf8, 0, utf8.length), term);
    }
  }

  private static boolean isLowerCaseWord(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < 'a' || text.charAt(index) > 'z') {
        return false;
      }
    }
    return text.length() > 1;
  }

  /** Expands "buen/o/a" to "bueno" and "buena", and "gut//e" to "gut" and "gute". */
  private void addTerms(String commaSeparatedTexts, Term term) {
    for (String text : commaSeparatedTexts.split(",", -1)) {
      String[] stemAndSuffixes = text.split("/", 2);
      String suffixes = stemAndSuffixes.length == 1 ? "" : stemAndSuffixes[1];
      for (String suffix : suffixes.split("/", -1)) {
        addTerm(stemAndSuffixes[0] + suffix, term);
      }
    }
  }

  private void addTerm(String text, Term term) {
    byte[] utf8 = text.getBytes(UTF_8);
    TermScanner scanner = new TermScanner(utf8, 0, utf8.length, table);
    if (!scanner.readToken()) {
      throw new IllegalStateException("lexicon term '" + text + "' has no token");
    }
    long wordHash = scanner.getHash();
    long collapsedHash = scanner.getCollapsedHash();
    boolean isPhrase = false;
    while (scanner.readToken()) {
      collapsedHash = TermScanner.combineHashes(collapsedHash, scanner.getCollapsedHash());
      isPhrase = true;
    }
    // "good" and "god" collapse to one key. The stronger term is the one that gets elongated.
    Term existing = table.get(collapsedHash);
    if (isPhrase || existing == null || Math.abs(term.valence()) > Math.abs(existing.valence())) {
      table.put(collapsedHash, term);
    }
    if (!isPhrase) {
      table.put(wordHash, term);
    }
  }
}
