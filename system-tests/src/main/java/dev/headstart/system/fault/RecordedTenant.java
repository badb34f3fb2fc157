package dev.headstart.system.fault;

import java.util.List;
import java.util.Locale;

/** The tenants of a cluster with {@link Feature#TENANTS}. The operator's token sends as DEFAULT. */
enum RecordedTenant {
  DEFAULT(""),
  FIRST("m1"),
  SECOND("m2");

  /** Those that have their own tokens. */
  static final List<RecordedTenant> CONFINED = List.of(FIRST, SECOND);

  static final List<RecordedTenant> ALL = List.of(values());

  private final String match;

  RecordedTenant(String match) {
    this.match = match;
  }

  static RecordedTenant findOwner(String match) {
    return CONFINED.stream().filter(owner -> owner.match.equals(match)).findAny().orElse(DEFAULT);
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the only match of a confined tenant. */
  String getMatch() {
    return match;
  }
}
