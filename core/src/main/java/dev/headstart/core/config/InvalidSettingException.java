package dev.headstart.core.config;

import dev.headstart.core.InvalidInputException;

/** A setting has an impossible value. The loader uses the key to find the setting's line. */
final class InvalidSettingException extends InvalidInputException {
  private static final long serialVersionUID = 1L;

  private final String key;

  InvalidSettingException(String key, String requirement) {
    super(key + " " + requirement);
    this.key = key;
  }

  String getKey() {
    return key;
  }
}
