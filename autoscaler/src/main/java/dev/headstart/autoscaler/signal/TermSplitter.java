package dev.headstart.autoscaler.signal;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Splits a text into terms that can be shown to a person: words in their usual spelling, scores and
 * whole emoji. {@link Tokenizer} does not keep those: its token for "offside" is "ofside".
 */
final class TermSplitter {
  private static final int ZERO_WIDTH_JOINER = 0x200D;
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;
  private static final int MAX_EMOJI_LENGTH = 16;

  /** Function words of English, Spanish and Portuguese, and the markup of reposts. */
  private static final Set<String> STOP_WORDS =
      Set.of(
          """
          about after again all am an and any are as at be been before being by can can't could did
          didn't do does doesn't don't for from get got had has have he her here him his how i'd i'll
          i'm i've if in into is isn't it its just like me more much my no not now of on or our out
          over she should so still such than that the their them then there these they they're this
          those to too up us very was we we're we've were what when where which who why will with
          would you you're your
          al como con da de del dos el ele em en es ese esa eso esta este está ha la las le lo los mi
          más na não os para pero por pra que qué se si su te um uma un una ya yo
          amp gt lt rt via"""
              .split("\\s+"));

  private TermSplitter() {}

  /** Returns the first {@link Tokenizer#MAX_TOKEN_COUNT} distinct terms of {@code text}. */
  static List<String> splitTerms(String text) {
    Set<String> terms = new LinkedHashSet<>();
    for (int index = 0; index < text.length() && terms.size() < Tokenizer.MAX_TOKEN_COUNT; ) {
      int codePoint = text.codePointAt(index);
      int endIndex = index + Character.charCount(codePoint);
      if (codePoint == '@' || Tokenizer.startsLink(text, index)) {
        endIndex = Tokenizer.findAddressEnd(text, index);
      } else if (Tokenizer.isUnspacedScript(codePoint)) {
        endIndex = skipCodePoints(text, index, Tokenizer::isUnspacedScript);
        List<String> pairs = Tokenizer.splitTokens(text.substring(index, endIndex));
        // The first token is a single character.
        terms.addAll(pairs.subList(pairs.size() > 1 ? 1 : 0, pairs.size()));
      } else if (Character.isLetterOrDigit(codePoint)) {
        endIndex = findWordEnd(text, index);
        // A repost's last word may be cut off.
        if (!text.startsWith("…", endIndex)) {
          addWord(text.substring(index, endIndex), terms);
        }
      } else if (Character.getType(codePoint) == Character.OTHER_SYMBOL
          && codePoint != REPLACEMENT_CHARACTER) {
        endIndex = findEmojiEnd(text, index);
        terms.add(text.substring(index, endIndex).replace("\uFE0F", ""));
      }
      index = endIndex;
    }
    return terms.stream().limit(Tokenizer.MAX_TOKEN_COUNT).toList();
  }

  private static int skipCodePoints(String text, int startIndex, IntPredicate isSkipped) {
    int index = startIndex;
    while (index < text.length() && isSkipped.test(text.codePointAt(index))) {
      index += Character.charCount(text.codePointAt(index));
    }
    return index;
  }

  private static int findWordEnd(String text, int startIndex) {
    int index = skipCodePoints(text, startIndex, TermSplitter::isWordPart);
    if (index + 1 >= text.length()) {
      return index;
    }
    char separator = text.charAt(index);
    char next = text.charAt(index + 1);
    boolean continues =
        Character.isDigit(text.charAt(index - 1))
            ? (separator == '-' || separator == ':') && Character.isDigit(next)
            : (separator == '\'' || separator == '’') && Character.isLetter(next);
    return continues ? skipCodePoints(text, index + 1, TermSplitter::isWordPart) : index;
  }

  private static boolean isWordPart(int codePoint) {
    int type = Character.getType(codePoint);
    return (Character.isLetterOrDigit(codePoint)
            || type == Character.COMBINING_SPACING_MARK
            || (type == Character.NON_SPACING_MARK && codePoint != 0xFE0F))
        && !Tokenizer.isUnspacedScript(codePoint);
  }

  /** Includes a flag's second letter, a skin tone, and the symbols that are joined to the first. */
  private static int findEmojiEnd(String text, int startIndex) {
    int previous = text.codePointAt(startIndex);
    int firstEndIndex = startIndex + Character.charCount(previous);
    int index = firstEndIndex;
    while (index < text.length() && index - startIndex < MAX_EMOJI_LENGTH) {
      int next = text.codePointAt(index);
      boolean continues =
          next == ZERO_WIDTH_JOINER
              || next == 0xFE0F
              || (next >= 0x1F3FB && next <= 0x1F3FF)
              || (next >= 0xE0020 && next <= 0xE007F)
              || (previous == ZERO_WIDTH_JOINER
                  && Character.getType(next) == Character.OTHER_SYMBOL)
              || (index == firstEndIndex && isFlagLetter(previous) && isFlagLetter(next));
      if (!continues) {
        break;
      }
      previous = next;
      index += Character.charCount(next);
    }
    return index;
  }

  private static boolean isFlagLetter(int codePoint) {
    return codePoint >= 0x1F1E6 && codePoint <= 0x1F1FF;
  }

  private static void addWord(String word, Set<String> terms) {
    String lowerCase = word.toLowerCase(Locale.ROOT).replace('’', '\'');
    String term =
        shortenElongations(
            lowerCase.endsWith("'s") ? lowerCase.substring(0, lowerCase.length() - 2) : lowerCase);
    if (term.length() > 1
        && term.length() <= 2 * Tokenizer.MAX_WORD_LENGTH
        && !STOP_WORDS.contains(term)) {
      terms.add(term);
    }
  }

  /** Replaces three or more equal letters by one: "goooal" becomes "goal", and "offside" stays. */
  private static String shortenElongations(String word) {
    StringBuilder shortened = new StringBuilder(word.length());
    for (int index = 0; index < word.length(); ) {
      char letter = word.charAt(index);
      int endIndex = index + 1;
      while (endIndex < word.length() && word.charAt(endIndex) == letter) {
        endIndex++;
      }
      boolean isElongated = endIndex - index > 2 && Character.isLetter(letter);
      shortened.append(word, index, isElongated ? index + 1 : endIndex);
      index = endIndex;
    }
    return shortened.length() == word.length() ? word : shortened.toString();
  }
}
