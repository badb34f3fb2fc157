package dev.headstart.workload.generator;

import static java.util.Objects.requireNonNull;

import dev.headstart.core.io.Resources;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A context-free grammar for fan messages, read from resources with lines of the form {@code rule =
 * first | second with {other_rule}}. Lines of one rule add up within a file, and replace the rule
 * of an earlier file. Earlier alternatives are more frequent, as common words are. Immutable.
 */
final class Grammar {
  private static final Pattern REFERENCE = Pattern.compile("\\{(\\w+)}");
  private static final Pattern SEPARATOR = Pattern.compile("\\|");

  /** Literal text followed by an optional reference to a rule or a variable. */
  private record Part(String literal, @Nullable Rule reference) {}

  /** A rule without alternatives is a variable that the caller binds. */
  private static final class Rule {
    final String name;
    final List<Part[]> alternatives = new ArrayList<>();

    Rule(String name) {
      this.name = name;
    }
  }

  private final Map<String, Rule> rules = new HashMap<>();

  Grammar(List<String> resourceNames) {
    for (String resourceName : resourceNames) {
      Set<String> definedHere = new HashSet<>();
      Resources.readText(Grammar.class, resourceName + ".grammar")
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .forEach(line -> parseLine(line, definedHere));
    }
  }

  private void parseLine(String line, Set<String> definedHere) {
    int equalsIndex = line.indexOf('=');
    Rule rule = rules.computeIfAbsent(line.substring(0, equalsIndex).strip(), Rule::new);
    if (definedHere.add(rule.name)) {
      rule.alternatives.clear();
    }
    SEPARATOR
        .splitAsStream(line.substring(equalsIndex + 1))
        .forEach(alternative -> rule.alternatives.add(parseAlternative(alternative.strip())));
  }

  private Part[] parseAlternative(String alternative) {
    List<Part> parts = new ArrayList<>();
    Matcher matcher = REFERENCE.matcher(alternative);
    int literalStart = 0;
    while (matcher.find()) {
      parts.add(
          new Part(
              alternative.substring(literalStart, matcher.start()),
              rules.computeIfAbsent(matcher.group(1), Rule::new)));
      literalStart = matcher.end();
    }
    parts.add(new Part(alternative.substring(literalStart), null));
    return parts.toArray(Part[]::new);
  }

  /** Returns a random expansion of a rule. {@code variables} binds the names that have no rule. */
  String expandRule(String ruleName, UnaryOperator<String> variables, SplittableRandom random) {
    StringBuilder text = new StringBuilder(160);
    appendExpansion(requireNonNull(rules.get(ruleName), ruleName), variables, random, text);
    return text.toString();
  }

  private static void appendExpansion(
      Rule rule, UnaryOperator<String> variables, SplittableRandom random, StringBuilder text) {
    if (rule.alternatives.isEmpty()) {
      text.append(variables.apply(rule.name));
      return;
    }
    double uniform = random.nextDouble();
    double skewed = uniform * (0.4 + 0.6 * uniform);
    for (Part part : rule.alternatives.get((int) (skewed * rule.alternatives.size()))) {
      text.append(part.literal);
      if (part.reference != null) {
        appendExpansion(part.reference, variables, random, text);
      }
    }
  }
}
