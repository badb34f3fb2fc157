package dev.headstart.core.history;

import java.util.List;

/**
 * Notes, in the order in which they were stored.
 *
 * @param next the position from which to read on
 * @param complete whether no later note of the requested range has been stored
 */
public record NotePage(List<HistoryNote> notes, long next, boolean complete) {}
