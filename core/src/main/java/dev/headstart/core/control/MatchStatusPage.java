package dev.headstart.core.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/status/matches}.
 *
 * @param matches in the order of their names
 * @param total the count of the selected matches on all pages
 * @param next the {@code after} of the next page; null on the last one
 */
public record MatchStatusPage(List<MatchStatus> matches, int total, @Nullable String next) {}
