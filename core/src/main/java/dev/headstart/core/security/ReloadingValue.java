package dev.headstart.core.security;

import dev.headstart.core.Failures;
import dev.headstart.core.io.UserFiles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded from a file or a directory, and again about a second after a file has
 * changed. If that fails, the previous value stays in force. Thread-safe; {@link #get} never
 * blocks.
 */
public final class ReloadingValue<T> implements Supplier<T> {
  private static final long POLL_INTERVAL_MS = 500;
  private static final ScheduledExecutorService POLLER =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("credentials", true));

  private final String name;
  private final Path source;
  private final Supplier<T> loader;
  private volatile T value;
  private List<String> loadedState;
  private List<String> previousState;
  private String previousFailure = "";

  private ReloadingValue(String name, Path source, Supplier<T> loader) {
    this.name = name;
    this.source = source;
    this.loader = loader;
    loadedState = describeFiles();
    previousState = loadedState;
    value = loader.get();
  }

  /** Loads the value, or throws. Polling ends when the result is garbage-collected. */
  public static <T> Supplier<T> load(String name, Path source, Supplier<T> loader) {
    ReloadingValue<T> value = new ReloadingValue<>(name, source, loader);
    schedulePoll(new WeakReference<>(value));
    return value;
  }

  @Override
  public T get() {
    return value;
  }

  private static void schedulePoll(WeakReference<? extends ReloadingValue<?>> reference) {
    var unused =
        POLLER.schedule(
            () -> {
              ReloadingValue<?> value = reference.get();
              if (value != null) {
                schedulePoll(reference);
                value.reloadIfChanged();
              }
            },
            POLL_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Waits until two polls agree, so that it reads no file that is still being copied. */
  private void reloadIfChanged() {
    try {
      List<String> state = describeFiles();
      boolean isStable = state.equals(previousState);
      previousState = state;
      if (isStable && !state.equals(loadedState)) {
        // A loader that fails may have applied a part, so undoing the change must reload too.
        loadedState = List.of("");
        value = loader.get();
        loadedState = state;
        previousFailure = "";
        LoggerFactory.getLogger(ReloadingValue.class).info("Reloaded the {} from {}", name, source);
      }
    } catch (RuntimeException e) {
      String failure = Failures.describeFailure(e);
      if (!failure.equals(previousFailure)) {
        LoggerFactory.getLogger(ReloadingValue.class)
            .error("Ignoring a change of the {}: {}", name, failure);
      }
      previousFailure = failure;
    }
  }

  private List<String> describeFiles() {
    try (Stream<Path> files =
        Files.isRegularFile(source) ? Stream.of(source) : Files.list(source)) {
      List<String> descriptions = new ArrayList<>();
      for (Path file : files.sorted().toList()) {
        try {
          BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
          descriptions.add(
              file
                  + " "
                  + attributes.fileKey()
                  + " "
                  + attributes.size()
                  + " "
                  + attributes.lastModifiedTime());
        } catch (FileSystemException e) {
          descriptions.add(file.toString());
        }
      }
      return descriptions;
    } catch (IOException e) {
      throw UserFiles.createReadError(source, e);
    }
  }
}
