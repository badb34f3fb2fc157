package dev.headstart.broker.series;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.broker.shard.MatchNames;
import dev.headstart.broker.shard.NamePage;
import dev.headstart.broker.shard.SeriesService;
import dev.headstart.core.config.TenantScope;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lists one tenant's matches, by reading pages of all matches until its own page is full. */
final class TenantMatchLister {
  private static final int MIN_READ_COUNT = 1000;

  private final SeriesService series;
  private final TenantScope scope;
  private final int limit;
  private final List<String> names = new ArrayList<>();

  private TenantMatchLister(SeriesService series, TenantScope scope, int limit) {
    this.series = series;
    this.scope = scope;
    this.limit = limit;
  }

  static CompletableFuture<MatchNames> listMatches(
      SeriesService series, TenantScope scope, NamePage page) {
    String start = findNameBefore(scope.getMatchPrefix());
    return new TenantMatchLister(series, scope, page.limit())
        .readPage(page.after().compareTo(start) > 0 ? page.after() : start);
  }

  private CompletableFuture<MatchNames> readPage(String after) {
    int readCount = Math.max(limit, MIN_READ_COUNT);
    return series
        .listMatches(new NamePage(after, readCount))
        .thenCompose(
            page -> {
              page.names().stream()
                  .filter(scope::includesMatch)
                  .limit(limit - names.size())
                  .forEach(names::add);
              if (names.size() < limit && page.names().size() == readCount) {
                String last = page.names().get(readCount - 1);
                if (last.startsWith(scope.getMatchPrefix())
                    || last.compareTo(scope.getMatchPrefix()) < 0) {
                  return readPage(last);
                }
              }
              return completedFuture(new MatchNames(names, page.incomplete()));
            });
  }

  /**
   * Returns a valid string that sorts shortly before every name that starts with {@code prefix}.
   */
  private static String findNameBefore(String prefix) {
    if (prefix.isEmpty()) {
      return "";
    }
    int last = prefix.codePointBefore(prefix.length());
    String start = prefix.substring(0, prefix.length() - Character.charCount(last));
    return last > 0 && last < Character.MIN_SURROGATE
        ? start + (char) (last - 1) + Character.MAX_VALUE
        : start;
  }
}
