package dev.headstart.scorer;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.jar.JarFile;

/** Selects a {@link ScorerProvider} by name and creates its scorer. Thread-safe. */
public final class Scorers {
  public static final String DEFAULT_NAME = "minilm";

  private static final String SERVICE_FILE = "META-INF/services/" + ScorerProvider.class.getName();

  private Scorers() {}

  /** Creates a scorer whose provider is on the class path. */
  public static Scorer load(String name, Map<String, String> options) {
    return load(name, options, Optional.empty());
  }

  /**
   * Creates a scorer whose provider is on the class path or in {@code jar}. The jar's class loader
   * delegates to the application's first, and stays open until it is garbage collected.
   *
   * @throws IllegalArgumentException with a message for the user, if {@code name}, {@code options}
   *     or {@code jar} is invalid
   */
  public static Scorer load(String name, Map<String, String> options, Optional<Path> jar) {
    ClassLoader classLoader = jar.map(Scorers::openJar).orElseGet(Scorers.class::getClassLoader);
    return LoadedScorer.callWithClassLoader(
        classLoader,
        () -> {
          ScorerProvider provider = findProvider(name, classLoader);
          return new LoadedScorer(
              provider.create(Map.copyOf(options)),
              classLoader,
              () -> provider.getName() + ":" + jar.map(Digests::computeVersion).orElse("0"));
        });
  }

  private static ScorerProvider findProvider(String name, ClassLoader classLoader) {
    List<ScorerProvider> providers = loadProviders(classLoader);
    List<ScorerProvider> matches =
        providers.stream().filter(provider -> name.equalsIgnoreCase(provider.getName())).toList();
    if (matches.isEmpty()) {
      throw new IllegalArgumentException(
          "unknown scorer '%s'; available scorers: %s"
              .formatted(name, providers.stream().map(ScorerProvider::getName).sorted().toList()));
    }
    if (matches.size() > 1) {
      throw new IllegalArgumentException(
          "scorer name '%s' is used by several providers: %s"
              .formatted(name, matches.stream().map(match -> match.getClass().getName()).toList()));
    }
    return matches.get(0);
  }

  private static List<ScorerProvider> loadProviders(ClassLoader classLoader) {
    try {
      return ServiceLoader.load(ScorerProvider.class, classLoader).stream()
          .map(ServiceLoader.Provider::get)
          .toList();
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException("cannot load a scorer provider: " + e, e);
    }
  }

  private static ClassLoader openJar(Path jar) {
    if (!Files.isRegularFile(jar)) {
      throw new IllegalArgumentException("scorer jar " + jar + " does not exist or is not a file");
    }
    try (JarFile jarFile = new JarFile(jar.toFile())) {
      if (jarFile.getEntry(SERVICE_FILE) == null) {
        throw new IllegalArgumentException("scorer jar " + jar + " has no " + SERVICE_FILE);
      }
      return new URLClassLoader(new URL[] {jar.toUri().toURL()}, Scorers.class.getClassLoader());
    } catch (IOException e) {
      throw new IllegalArgumentException("scorer jar " + jar + " is not a readable jar: " + e, e);
    }
  }
}
