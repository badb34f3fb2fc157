package dev.headstart.core.io;

import java.nio.file.Path;

/** Locates the executables of the JDK that runs this process. */
public final class JdkExecutables {
  private JdkExecutables() {}

  /** Returns the path of {@code executableName}, such as {@code java}, for a command line. */
  public static String resolvePath(String executableName) {
    return Path.of(System.getProperty("java.home"), "bin", executableName).toString();
  }
}
