package dev.headstart.broker.shard;

import java.util.List;

/**
 * One page of the matches, in order of name.
 *
 * @param incomplete whether old matches may be missing, because a shard has too many to search
 */
public record MatchNames(List<String> names, boolean incomplete) {
  public static MatchNames mergePages(List<MatchNames> lists, NamePage page) {
    return new MatchNames(
        page.selectElements(
            lists.stream().flatMap(list -> list.names().stream()).distinct(), match -> match),
        lists.stream().anyMatch(MatchNames::incomplete));
  }
}
